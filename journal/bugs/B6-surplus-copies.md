# B6: copies beyond the second were never freed

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on storage.

After five nodes had paused in turn behind a backlog, one loss left blocks single for as long as the reader was away. A rolling restart hung in
its third `drain`. On small disks, one spell of slow syncs stopped ingress for good.

## Cause

Only the floor freed input. Spares, repair, drains and nodes that return all add copies, and the limit of ingress counts on two.

## Fix

A holder that is not one of the two best candidates frees its copy once two better ones, on different hosts if possible, have agreed to keep
theirs. `node/surplus.rs` lists what a keeper checks first, and why. The argument for safety does not rest on the nodes' agreeing about who is best:
a node that waits to let go agrees to nothing, so the last one to ask leaves two copies.

A node may still believe in a partner whose copy is gone. So a holder's word now counts only under the roster that it was given under, a keeper
takes no more word of the block from the node that leaves, and a node that hears of a third holder asks its candidates again.

## Tests

- The simulator checks every freed block: needed input must be left on two nodes, unless a fault destroyed a copy after the node had asked.
  Then it must be left on one. Faults do not destroy both other copies of a block while a third is being freed.
- `crates/sim/tests/main/copies.rs` frees copies behind a backlog: after pauses, beside copies that rot, and under drawn faults.
- Two bugs of `cargo xtask plant` break that check: to free a copy on one other node's word, and to vouch for a copy without reading it.
  Planted by hand, they broke it in 11 and in 4 seeds of 12.
- Real processes: the tests of paused nodes, of a rolling restart and of slow syncs in `storage/test_room.py`.

## Cost

- Two new messages, `Release` and `Kept`. Each freed copy costs a read on both keepers. A node frees at most 8 MiB, or 256 blocks, at a time.
- Holders that have different rosters ask again half a second later, where before one of them might have been believed.
- A needless copy stays while its source is being surveyed, or while the controller does not know that it was acknowledged, as when another source lags.
- A third copy no longer survives a second loss by luck.

## What was tried and failed

Freeing alone did not get every rolling restart through. In one run of two, the last blocks of a draining node had only full candidates. Such a
block now goes to any node with room, as one does that has no second copy at all.

## Attacks

- 2,500 fresh seeds had 4 to 6 nodes and a backlog, and two to six faults in the five seconds in which copies are freed: empty and old disks, power cuts,
  pauses, cut links, full disks, rot and restarted sources. Then `status` was twice taken at its word. About 26,000 copies were freed, and no promise broke.
- The disk's writer keeps the order of a free and a later write of the same block, which this fix makes common. It has a test for that.
- A stale record of a partner was looked for by reading. The two keepers are each other's partners, so only a further copy can have one, and
  the first word of another holder makes it ask again.
- The crawl beside full disks (C26) delays output by over 5 s in 7 of 60 seeds on the release before, and in 6 now. But the worst was 9.5 s, and seed 40
  now takes 30 s. A block that was traced there lay on two of its candidates long before it was wanted, and was then asked for 335 times. Why is not known.
