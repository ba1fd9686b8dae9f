# F52: Two nodes whose disks failed together stayed in doubt after all their blocks were copied

## Who found it

An independent test of the fix of [B66](B66-a-deleted-folder.md).

## How it showed, and its cause

The folders of two running nodes were deleted at once. Both were marked down and handed over all their blocks, but they stayed stale, and a plain `forget` was refused.

The doubts of two hosts that are down never ended by repair, since a block might be only on them. But a node that still runs can say that none is.

## Fix

The doubts end if those that have handed everything over leave at most one host, and the tables and the snapshot are safe on the serving nodes.
As in a drain, every node must then report once more under a new roster, since it may have got a block after its first report. A node that has restarted without proof of its disk is not believed.

## Tests

`test_two_nodes_whose_folders_are_deleted_at_once_can_be_forgotten` in [test_deleted_folder.py](../../tests/storage/test_deleted_folder.py)

## Cost

One more commit after such a loss.
