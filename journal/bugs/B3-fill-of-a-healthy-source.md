# B3: with `fill_after`, healthy sources were replaced by zeros

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its parts on the control plane and on the clients, and through the outside check.
A source that kept up was fenced and filled when it found a new leader 1.8 s after another source, or lost only its link to the leader.
A gateway that waited for paused nodes was declared absent, because its source of flags had nothing to send meanwhile.

**Cause.** Absence was judged by each source's own reports to one leader. The new leader's three seconds of grace were hidden by the first excuse that it gave.

**Fix.** Silence only makes a source a suspect. After 250 ms the leader takes a *census* (`controller/census.rs`): it asks every node what it holds of each source,
and goes on once all but one have answered, counting a node in doubt as that one. It repeats this once a heartbeat. A source is absent only if a census that was asked
for after the whole of `fill_after` shows no new token of it. Its time starts again when

- the nodes show more of it. What they know to be on two nodes counts as acknowledged, so output goes on too;
- it has told a node that it waits for the cluster. A source that is held up tells three;
- any source that is no further waits for the cluster. Zeros would gain nothing then, and this covers a gateway's flags;
- the nodes took four heartbeats to answer.

Nothing is held against a source in a leader's first three seconds.

**Tests.** In `tests/regressions`: `ingest/test_sources_find_the_leader.py`, `ingest/test_fill_of_a_live_source.py`, and `..._does_not_count_as_absent` in
`gateway/test_gateways.py`. The simulator's `absence` has seven new cases. With the census switched off three of them failed; two did without the
word to the nodes, and one each without the counting of settled tokens and without the rule on sources that are no further.

**Cost.** A fill begins some tenths of a second later. None begins while two nodes are silent or in doubt, as the filler could not survey them either.
While a source is suspected, each node gets one more question for each heartbeat. Protocol: the messages `Count` and `Counted`, and `Watch` from a source to a node.

**What was tried and failed.** At first a source that the nodes showed to be level was only excused. By reading, one that died just then, at the end of a stream or
behind full disks, would then have been neither filled nor counted. So the leader now takes what is settled as acknowledged.

**Attacks.** One node's disk hangs for good, so that it is down but running, and the leader does not hear a source for 12 s. In 24 seeds that source was
never filled. When it also died, it was. Both held, and are a case of `absence`.
