# C36: on the smallest disks that are accepted, input crawls

## Status

Open. Output is exact and keeps coming, and sources are held back.

## How it showed

In the simulator, 400 frames of a program without state, which take 2 s to send, came out 36 to 83 s late on the least disks with one node lost.
Seed 32 once ran past the simulator's limit. With disks 1.2, 2, 4 and 100 times as large it is 58, 26, 15 and 4 s late.

## Cause

Such disks hold about three frames beyond the floor. More come in only once those have been stored, computed and confirmed, and the controller has committed the new floor.
The nodes are also so full that they refuse many blocks, and a source passes over such a node for 250 ms.

## Fix

None. `submit` does not know the rate, so it cannot ask for the room that the rate needs. Give the disks room for some seconds of input beyond the least.

## Tests

`room::input_does_not_crawl_on_the_smallest_disks` in the simulator, marked.

## Cost

None.

## What was tried and failed

Nothing. A larger least size would refuse slow streams that run well, and still be too small for quick ones.
