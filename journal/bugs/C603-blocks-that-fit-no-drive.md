# C603: A program was accepted whose blocks or snapshots fitted the sum of a node's drives, but no one drive

## Who found it

An independent test of the core at c7f8ded0. One of the operator's tools found the first form too, as C644.

## How it showed, and its cause

With eight drives of 12 MiB and blocks of 12 MiB, nothing was ever stored. With four of 5 MiB and 4 MiB of state, a backlog left no drive room for a snapshot's chunk, and the floor never rose again.

The controller and the node counted the sum, but a record lies whole on one drive.

## The fix

The profile now says how many drives there are. `StorageNeeds::disk_of` takes one largest record off the sum for each drive but one, and every check uses what is left. See [several drives](../several-drives.md#the-sum-is-not-one-disk).

## Tests

[test_room_on_drives.py](../../tests/storage/test_room_on_drives.py)

## Cost

Each further drive counts for one block or chunk less.
