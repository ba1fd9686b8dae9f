# B4: a plain `stop` or `remove` discarded acknowledged, unread data

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its parts on the control plane and on computed values and their handover, and through the outside check.
Both went ahead just after a change of leader, and while another input lagged. `stop` also did while a source was cut off from the leader,
and while the holders of an ended stream were paused for three seconds.

**Cause.** They went by `ingested`, which is what sources have told this leader of the slowest input. `stop` did not count what a connected reader was still
waiting for, on an open stream or after a timer.

**Fix.** `controller/endings.rs`. Both take a [census](B3-fill-of-a-healthy-source.md) that begins after the request, and work out each output's finished tokens from
the stored tokens of each input. If two nodes give no word for 10 s, they refuse and name them. The timer and the exception for a waiting reader are gone.

A source could still be acknowledged between a node's answer and its news of the stop. So a `stop` that finds nothing unread takes a second census, which *seals*
the nodes: they refuse new input until their view has a stated version, and the stop may be committed only up to that version. If it is refused instead, the next few
commits lift the seal. A removal needs no seal, since later input is rightly beyond its end.
A committed flag has since [replaced the stated version](../reshaping.md#the-seal).

**Tests.** In `tests/regressions`: `control/test_new_leader.py`, `control/test_stop_of_unread_input.py`, `control/test_stop_in_a_stall.py` and
`control/test_lagging_input.py`. The simulator checks every plain stop and removal against what the sources had acknowledged (`observer/endings.rs`), and `endings` has
five cases. Four failed with the census switched off, and the fifth without the seal.

**Cost.** A plain `stop` or `remove` of an open stream takes one or two ticks of 50 ms longer, and needs all nodes but one. A run whose stage hangs now needs
`--discard-unread`, and so does an open stream whose last unit of work is not whole, unless it is closed first. `a_stage_that_spins_is_named_by_status_and_ended_by_stop`
relied on the old exception, and now expects the refusal. If the leader is lost while the nodes are sealed, ingress waits for the next one.

**What was tried and failed.** The front of what sources have reported of each input cures the lagging input, but none of the other cases.

**Attacks.** Two new cases of the simulator held: the leader dies at 24 moments around a stop, and a stop is asked for while one node's disk is full for good,
another node is away and the leader hears no source. By hand, `stop` refused 15 unread tokens and went ahead once they were read. The README's commands for a cluster
and `retune demo` ran as written. By reading, a new leader does not know of a seal, and lifts it only by its ordinary commits, at least one a second.
