# C15: delays and large firings took many times `--memory`

## Status

Fixed, in that such a program is refused unless it fits. On nodes of exactly the size that is named, a long carry still took a node up to 15% beyond it.
By reading, a node does not count a running task's tape, nor the parts of a snapshot that it is gathering. A saver asks for all of a snapshot's chunks at once, however many nodes share the state.

## How it showed

Nodes with 128 MiB reached 808 to 1,079 MiB with `delay = 200000` on tokens of 4 KiB, and 435 to 465 MiB with a `repeat` by 400,000 after a long `mean`.
Under a loop with a long delay, nodes of 64 MiB reached 196 to 518 MiB.

## Cause

A plan's memory was that of an average unit, with states and held tokens. But the first unit makes all that follows from initial tokens, a rare firing passes on its whole push in one unit, and the carry holds every delayed token of a sequential stage.

The size in a refusal would not have done either. It left out the 20 MiB that a node's process takes, and was rounded to the nearest.

## Fix

- `compiler/src/cost/peak.rs` names the real first units, also of guests, and the units of the sixteen largest rare firings. Each piece counts its largest. A first unit counts only until the floor has passed it.
- The carry counts at the bound that disks are sized by (`graph/src/backlog.rs`), two and a half times: coming in, going out, and half of the tape between.
- A refusal names a `--memory` in whole MiB, for the neediest node. Choices depend on memory, so the search is run again at that size until it finds a plan. `retune plan --memory` now means the same as a node's.

## Tests

`compiler/tests/main/memory.rs`. On a cluster, two each in `tests/regressions/computation/test_delays.py` and `tests/regressions/flow/test_long_memory_programs.py`, which failed before.
`tests/regressions/flow/test_named_memory.py` runs five programs to their ends on the size that was named. They peaked at 57% to 114% of it. No random programs were tried, and no faults.

## Cost

Some programs that ran, in more memory than they were allowed, are refused. A search that nothing fits takes two or more times as long.

## What was tried and failed

Counting the carry three times left the overshoot at 10%, since caches fill whatever room there is. It also refused two programs that the simulator runs within their memory.
