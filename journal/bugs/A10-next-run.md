# A10: `feed`, `read` and `set` acted on the next run

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its part on the control plane.
A run was stopped and another submitted while a client opened its second connection. `feed` put its samples into the new run and
closed its input. A failed `read --best-effort` made the new run's subscription best-effort.

**Cause.** A source or consumer bound itself to whichever run its own connection first saw. Commands of several steps asked for the run at each step.

**Fix.** The machines of sources, fillers, consumers and viewers are made for one `RunId`, and cannot be made without. `feed`, `gateway`, `read`,
`dump`, `set` and `tables` get a client that is bound to the run of their first look (`ClusterArgs::with_run`). So do recordings, saved histories,
the dashboard's viewer and Python's `set_table` and `labels`.

**Tests.** The first and third of `tests/control/test_own_run.py`. The simulator's clients no longer need their own guard against another run.

**Cost.** One more query as those commands start. `tables --save --follow` ends with "the program was stopped" if another run begins.

**What was tried and failed.** Nothing.

**Attacks.** The run was replaced at five moments of a `retune feed` over a slow link. Four failed with "the program was stopped", one had finished, and the new run got no source.
