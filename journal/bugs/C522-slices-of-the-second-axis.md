# C522: Sources that cut the second axis take a node to twice its `--memory`

Open.

## Who found it

An independent test of the limits at 572a65b0.

## How it shows

32 sources take one channel each, and no reader is there. Nodes of 48 MiB reached 1.99 to 2.01 times that in four runs of four, with 70,000 blocks each. The same 32 slices along the first axis stay within it. It takes no fault.

## The cause

Only the limit of ingress bounds a node's index of blocks. Before any source has opened, that limit assumes at most one source for each index of the first axis, and it never falls. A node's `admit` counts the disk, but not the index.

## What was tried

No fix was tried. The limit could stay low until the sources cover the input, or a node could refuse far input once its index has its share of memory.

## Tests

`test_slices_of_channels_leave_a_node_within_its_memory` in [test_storage_index_memory.py](../../checks/finds/storage/test_storage_index_memory.py).
