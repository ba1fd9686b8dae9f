# A20: a caller with `feed` could plant other bytes for acknowledged input on a node that did not hold it

## Status

Fixed, for the samples of any other source. Two contents for tokens that a hostile source writes itself are [A22](A22-two-faced-source.md).

## How it showed

Who found it is not recorded. It was first written down with the fix of [A16](A16-same-checksum.md), in 906ac129.

A block is acknowledged on two nodes. The caller sends other bytes under its name to the third, and says that they are settled. While the two
holders are paused, a reader gets the output of those bytes. It could also plant them ahead of the real source.

## Cause

A node compared a block only with what it held itself, and took any caller's word for its incarnation and for what was settled.

## Fix

The rules are in `node/writers.rs` and `secret.rs`.

- The client that opens an incarnation draws a secret, whose hash is in the view. Its blocks, reports and requests count only with that secret.
- It may write only after its adoption, which the leader [checks](B7-early-end.md). That says how many tokens it inherited. A node takes a block that covers
  any of them only once it has a copy to compare it with, and fetches one while the offer waits. The same holds for whole frames that are known to be acknowledged.
- Nodes sign their receipts, with a key derived from the members' credentials. A source settles a block only by showing two that stand.

## Tests

In `access/test_feed_right.py`: `..._beside_acknowledged_ones`, which is the first case; `..._beside_an_acknowledged_frame` and `..._beside_part_of_a_frame`, each by posing and by taking over, and
`..._ahead_of_its_successor`, which failed with the first two rules alone. In the simulator, `a_rogue_that_opens_a_source_can_neither_deny_nor_replace_what_was_acknowledged`.

## Cost

- Protocol: sources send `Write` and `Acknowledged` in place of `Put` and `Settled`. A block takes about 160 more bytes of messages and eight hashes of a few bytes. Speed was not measured.
- A source takes 16 more bytes of the view. A node takes its blocks only once it has heard of its adoption.
- A block that a restarted source adopts crosses the network once more, to a node that lacked it. If its last copy goes meanwhile, the source can no longer put it back, and surveys again.
- A source that adds to a partly inherited frame waits while both holders of that frame are away.

## What was tried and failed

Comparing only whole frames that the view shows as acknowledged left the rest of the stream open. Secrets without signed receipts let an opener leave a
"settled" block on one node, which then outlived a survey that missed it.

## Attacks

- In the simulator, 160 seeds restarted a source beside a node that crashed or came back with an old or empty disk and then took all controllers away, or else cut the links
  or stuck the reads by which nodes fetch a copy to compare. All held, and so did 1,500 fresh drawn seeds.
- On the smallest disks the copy to compare may find no room, and the source then waits for good. That made [C37](C37-restarts-on-the-smallest-disks.md) about twice as likely, and is mended with it.
- The simulator's test fails without the comparison.
- The 17 bugs of `cargo xtask plant` were put into one build, behind a switch. Each still broke its promise. The command itself was not run.
