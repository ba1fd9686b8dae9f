# Forgotten nodes

2027-01-04. Forgetting a node no longer lets a source write without hearing from it. Only `forget --accept-loss` does.
Even then, input that is known to be acknowledged is never written again, and a node that a source has gone on without
stays out for the rest of the run.

## The problem

Both holders of a block were paused, and the operator forgot them. A new source's survey then found nothing, and it was
acknowledged for other bytes. The holders woke and served the old ones, so two readers got different outputs for one token.
A test on real processes showed it. The simulator could not, since its operator forgot only nodes that never returned.

The returning nodes are the smaller part. If a reader has had the output before the holders go, a later reader disagrees with
it although they never return. So the cause is the second write.

## Options

| | returning nodes | outputs already delivered | a power cut that one node does not survive |
|---|---|---|---|
| A returning node erases its blocks | it and its peers can answer until they learn of it | contradicted | sources go on |
| Never write below the committed `ingested` mark | safe below the mark only | safe below the mark only | sources go on |
| Never go on without the nodes | safe: all that they hold stays true | safe | no source can restart in this run |

No rule is safe and always goes on. If two nodes, a source and a reader are cut off together, they acknowledge and deliver
without anybody else knowing. To the rest, that looks the same as two dead nodes that held nothing.

So the third option is the default, and it needs no mechanism: caches, snapshots, late receipts and stale views are all harmless
while a position has one content. The operator can waive it with a flag that names the risk, and then two defences remain.

1. **The controller refuses a source that found fewer tokens than were acknowledged.** This also covers two holders that return
   with empty disks, where nobody forgets anything.
2. **A survey that needed the waiver expels the nodes,** in the commit that lets the source write. Until then they may return, so a
   hasty flag loses nothing. The request names the roster that was surveyed, which settles a race with a returning node.
   Nodes and consumers discard what they computed or buffered before that commit, nodes do not answer an asker that has not seen it,
   and they do not take an old incarnation's block that the survey may have missed.

We considered letting an expelled node erase itself and rejoin. A node that restarts cannot tell whether its disk is from before
or after the erasure, so every block would need a stamp. A new name achieves the same. None of this depends on placement.

## What remains

Under the flag, or when both disks are destroyed, tokens whose acknowledgement never reached the controller can be written again.
Closing that would put a third party on the path of every acknowledgement. Their readers are now [asked or told](unproven-ends.md).

## Tests

`Fault::ForgetHolders` pauses, cuts off or crashes the holders of the newest block, has the operator forget them, and lets them
return. One faulty seed in twelve draws it, and `crates/sim/tests/main/forgotten.rs` stages each outcome. `cargo xtask plant` removes
the default rule and each defence in turn.
