# B7: a caller with only `feed` could free all unread, acknowledged input

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its part on security.
It opened a slice, and ended its stream at token 0. The subscription then counted as finished, and got none of 40,960 acknowledged tokens.

**Cause.** The leader took the end on the source's word.

**Fix.** `Controller::may_end_stream`. An end below what the leader knows to be acknowledged is refused. Any other waits for a
[census](B3-fill-of-a-healthy-source.md), which the nodes answer under a view that has fenced earlier incarnations. If two nodes hold the first token beyond the end,
it is refused. If one does, it waits until no other node is silent or in doubt: an earlier incarnation may have left a block that was never acknowledged.

That census need not be conclusive, so two more rules protect tokens whose holders are away. Only the client that opened the incarnation is heard, by
[its secret](A20-planted-blocks.md). And every `Adopt` but a source's first waits for a conclusive census, which probes the first token that it did not find.
If that may have been on two nodes, the source must survey again. No stream ends, and no fill begins, before what was adopted.

**Tests.** `tests/security/test_feed_right.py`. In the simulator a rogue poses as each source and ends it one token early, also while the leader does not
hear the real one, and as a disk is lost. That case failed with only the check against what the leader knows. `a_rogue_cannot_end_a_stream_before_tokens_whose_holders_are_away`
failed without the secret. `a_rogue_that_opens_a_source_can_neither_deny_nor_replace_what_was_acknowledged` stages a false `Adopt`, and fails without the check.

**Cost.** Closing a stream takes up to 50 ms and a round trip longer, and needs an answer from all live nodes but one. Nodes that are down are not waited for, or after
two losses no stream could end. So a source can still disown its *own* last tokens, if it has kept them from the leader and both their holders are away.
A source that restarts takes up to 50 ms and a round trip longer, and the leader must hear the nodes that its survey needs.

**What was tried and failed.** Waiting for a conclusive census before every end. That passed the marked test, but then no honest stream ended once two of
five nodes were lost just before its close: all eight seeds of `a_stream_ends_although_two_nodes_are_lost_just_before` hung. It was taken out again.

**Attacks.** The sources were cut off from the leader and paused, nodes were killed, and a rogue ended each stream one token early. With two or three of five
nodes away, eight seeds held. With four away, three of eight lost an acknowledged token, which led to the two later rules.
A survey and the census before its adoption were compared by reading, for damaged blocks, write-offs and silent nodes. No case was found in which they disagree for ever.
The test on real processes had come to adopt before it ended the stream. It now also has its first case again, which does not.
