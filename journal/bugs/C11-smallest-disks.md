# C11: disks that `submit` or `set` accepted could deadlock ingress

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on storage.

On the smallest disks that were accepted, one lost node stopped a program with state before its first snapshot.
An accepted `set` of a large table took the room of the input, so the floor never reached the new version.

## Cause

The check counted all of every disk but one, in fractions of blocks. `set` did not think of input at all.

## Fix

`StorageNeeds::check` counts 93% of each disk, less one block. It leaves out a lost node as well as the one that may be left over when all others are full.
A run that has lost a node already is not asked for room to lose another. `set` runs the same check with the new version counted.

## Tests

`room::the_smallest_disks_still_do_when_a_node_is_lost_for_good` in the simulator, and the two reproductions in `tests/storage/test_room.py`.

## Cost

The least disk is about a tenth larger, and more with four to ten nodes: up to two thirds with four. On the very least, every `set` is refused, with the size that would do.

## What was tried and failed

Nothing.

## Attacks

The simulator's operator excuses a refused `set` only on the least disks, and only for that reason. But there every `set` is refused, so none was tested near the limit.
30 seeds each on disks 8%, 25% and 60% larger, with a node lost, all held. The first of those is now a test. The check of unequal disks was only read.
