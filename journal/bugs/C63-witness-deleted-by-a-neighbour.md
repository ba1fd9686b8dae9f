# C63: a node deleted the witnesses of nodes with other mounts

## Status

Fixed before any release had it. Nothing was lost, and no answer was wrong.

## How it showed

Found by [the outside check](../promise-check.md), in the scene `doubt` with `how=killed` and seed 889564, while other clusters started on the same machine.
One node died, and another restarted with its sound disk. The sources then waited for a person, as in [C34](C34-one-crash-and-a-restart.md).

## Cause

A node proves that its disk is current by a witness in `/dev/shm`. Each node that started deleted the witnesses whose stores' folders it could not find.
Processes in different mount namespaces, such as containers, can share `/dev/shm` without seeing each other's folders.

## Fix

A witness names its mount namespace, and only a process in that namespace deletes it.

## Tests

`a_process_with_other_mounts_keeps_the_witness_of_a_store_that_it_cannot_see` in `crates/store/src/tests/witness.rs`.
By hand, two clusters of two nodes were started in turn, each with its own mounts. Two of their four witnesses were left before the fix, and all four after it.

## Cost

The witness of a container that is gone for good may stay until a reboot. It takes one page of memory.

## What was tried and failed

Nothing else was built. Sparing only the witnesses of running processes would not do, since a witness is needed just when its process has died.

## Attacks

None yet by anybody but its author.

## What a second reader found

Two more ways to lose a witness were found by reading. Both are mended, with tests in the same file, and neither was staged in real containers.

- A witness was named by its store's path alone, so containers that share `/dev/shm` and keep their data under the same path shared one. The node's name is now part of the key. The note of an older release is still read.
- The kernel reuses the number of a namespace that has ended. So a witness now also records the folders above its store. It is deleted only if the deepest that is left is the very same folder, on the store's device.
