# B7: a caller with only `feed` could free all unread, acknowledged input

**Status.** Open in part. The case that showed it is fixed. But a hostile source can still end a stream before acknowledged tokens that the leader never
heard of, while both their holders are away. `a_rogue_cannot_end_a_stream_before_tokens_whose_holders_are_away` shows it, and is marked.

**How it showed.** It opened a slice, and ended its stream at token 0. The subscription then counted as finished, and got none of 40,960 acknowledged tokens.

**Cause.** The leader took the end on the source's word.

**Fix.** `Controller::may_end_stream`. An end below what the leader knows to be acknowledged is refused. Any other waits for a
[census](B3-fill-of-a-healthy-source.md), which the nodes answer under a view that has fenced earlier incarnations. If two nodes hold the first token beyond the end,
it is refused. If one does, it waits until no other node is silent or in doubt: an earlier incarnation may have left a block that was never acknowledged.

**Tests.** `tests/regressions/access/test_feed_right.py`. In the simulator a rogue poses as each source and ends it one token early, also while the leader does not
hear the real one, and as a disk is lost. That case failed with only the check against what the leader knows.

**Cost.** Closing a stream takes up to 50 ms and a round trip longer, and needs an answer from all live nodes but one. Nodes that are down are not waited for, or after
two losses no stream could end. So a hostile source could still cut off tokens that the leader never heard of and whose two holders are both away.

**What was tried and failed.** Waiting for a conclusive census before every end. That passed the marked test, but then no honest stream ended once two of
five nodes were lost just before its close: all eight seeds of `a_stream_ends_although_two_nodes_are_lost_just_before` hung. It was taken out again.
Not yet tried: take an end without a conclusive census only from the client that opened the incarnation, and check each `Adopt` against a conclusive one.

**Attacks.** The sources were cut off from the leader and paused, nodes were killed, and a rogue ended each stream one token early. With two or three of five
nodes away, eight seeds held. With four away, three of eight lost an acknowledged token. A false `Adopt` was not staged; by reading, it is checked only against what the
leader knows.
