# C36: on the smallest disks that are accepted, input crawled

## Status

Fixed, as far as its test asks. Such disks still take only a few frames for each round trip to the controller, which is far less than a quick source sends.

## How it showed

Found by an attack on the fix of [C4](C4-needs-of-disk.md).

In the simulator, 400 frames of a program without state, which take 2 s to send, came out 36 to 83 s late on the least disks with one node lost.
Seed 32 once ran past the simulator's limit. With disks 1.2, 2, 4 and 100 times as large it was 58, 26, 15 and 4 s late.

## Cause

Such disks hold about three frames beyond the floor. More come in only once those have been stored, computed and confirmed, and the controller has committed the new floor. Three things added to that.

- Sources hear of a new floor sooner than nodes do. A node refused blocks for want of the room that it was about to free.
- A source then passed over that node for 250 ms, for all its blocks.
- Frames come whole, so the nodes that a frame was dealt to seldom had room for it.

## Fix

- An offer for which there is no room waits until the node's view is as new as the source's (`node/writers.rs`).
- A source passes over a full node only for that frame and later ones, and only until the marks move (`source/copies.rs`).
- The least disk has room for one more whole frame, unless it holds all the needed input anyway (`storage.rs`).

## Tests

`room::input_does_not_crawl_on_the_smallest_disks` in the simulator has lost its mark. It allows a minute. The worst of its 36 seeds went from 83 s to 49 s, and their sum from 1,440 s to 1,033 s.
It was not run on real processes.

## Cost

See [C37](C37-restarts-on-the-smallest-disks.md). A full node beats sooner when it is offered a block under a newer view.

## What was tried and failed

With the room that C37 keeps, the first two points alone left the worst seed at over 72 s. So the rest is due to the larger disk.
`submit` does not know the rate, so it cannot ask for the room that the rate needs. Give the disks room for some seconds of input beyond the least.
