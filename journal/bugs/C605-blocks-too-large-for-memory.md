# C605: Blocks that are too large for every node's memory are accepted

## Status

Open. One fix was tried.

## Who found it

An independent test of the core at c7f8ded0.

## How it showed, and its cause

With blocks of 48 MiB, three nodes of 64 MiB each took 111 to 159 MiB. Output was exact.

The check of a plan counts each shard's unit, which shrinks as a frame is split. But a holder receives, writes and reads whole blocks.

[C122](C122-large-blocks-on-a-small-node.md) is the same for one small node that joins.

## What was tried

`submit` cannot refuse, since it does not know how an input will be split. To assume one source, as for the disks, would refuse large arrays on small nodes that run well.

So `add_source` was made to refuse a new source unless two nodes had memory for four of its blocks, beside the 20 MiB of the process, and to name that `--memory`.
With real processes that worked: nodes of the named size stayed within it, and the untimed tests in tests/memory passed.
But three tests of the simulator's `control` module declare just the memory that a plan needs, which for one seed is less than four blocks. Their source was refused.

The whole blocks should rather be in each plan's need, so that those tests, `submit` and a switch all go by one figure. A fill should not be refused, since it may take the parts of many sources as one.

These are the largest peaks of three nodes, in MiB, in one run each of 12 frames with no fault:

| block | `--memory` of 20 MiB and three blocks (48 at least) | four | five |
|---|---|---|---|
| 8 | 36 of 48 | 36 of 52 | 41 of 60 |
| 12 | 40 of 56 | 43 of 68 | 58 of 80 |
| 24 | 76 of 92 | 90 of 116 | 102 of 140 |
| 48 | 150 of 164 | 156 of 212 | 192 of 260 |

Three would have done for these, but the test that found it saw about 260 MiB with blocks of 70 MiB.

## Tests

[test_storage_large_blocks.py](../../checks/finds/storage/test_storage_large_blocks.py)
