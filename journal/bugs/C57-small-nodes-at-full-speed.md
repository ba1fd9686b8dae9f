# C57: in plain use at full speed, a small node goes beyond its memory

**Status.** Fixed. [C56](C56-numpy-in-a-node.md) was a part of it.

**How it showed.** Found by an independent tester of the core.
Three nodes ran a loop of four stages, which was fed at full speed for 20 s and read at once, with no fault.
Nodes of 48 MiB peaked at 53 to 57 MiB, of 128 MiB at up to 148 MiB, and of 256 MiB once at 278 MiB.
Since C56, those that the Python package starts peaked at 67 MiB of 48, and at 139 MiB of 128, in one run each.
In a tester's rerun they reached 72 and 143 MiB, and those of the binary 60 and 139.
All of these were development builds, on cores that other work shared.

**Cause.** The mappings of the nodes were read at their peaks, before C56 was fixed. In MiB:

| `--memory` | code | heap and stacks | buffers | budget for buffers |
|--:|--:|--:|--:|--:|
| 48 | 22 | 6.5 | 26 to 28 | 21 |
| 128 | 22 | 16 | 90 to 92 | 81 |

- Code, heap and stacks take 28 to 38 MiB, where `PROCESS_BYTES` allows 20. The rest comes out of the quarter in reserve, which is only 7 MiB on the smallest node.
- Buffers need that quarter too. The pool can give back only huge pages of which nothing is lent, so it stayed above its limit.
  How much of that is bytes on their way, and how much is gaps between buffers, was not measured.
- Idle buffers may fill all that the last reading left free, so whatever the heap gains until the next reading is too much.

## Fix

The pool releases its gaps, the node unmaps code that it does not use, and caches and new work make do with what is really left. [The decision](../true-memory.md) has the gain of each.

## Tests

[test_small_nodes.py](../../tests/large/test_small_nodes.py), which runs only when named, and `gaps_between_small_buffers_do_not_take_the_pool_beyond_its_limit` in [pool.rs](../../crates/buffer/src/pool.rs).

## Cost

Small nodes cache fewer blocks, and take more page faults when nearly full. Speed was not measured.

**What was tried and failed.** Idle buffers were made to leave 8 MiB free. In one run each, nodes of 128 MiB then peaked at 120 to 125 MiB instead of 127 to 132, and took a quarter less input.
Nodes of 48 MiB gained nothing, since their buffers are in use. It was not kept.
