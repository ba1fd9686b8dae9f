# C15: delays and large firings took many times `--memory`

## Status

Open in part. Initial tokens, rare firings and held tokens are refused unless they fit, and then stay within `--memory`.
A long carry can still take a node beyond a `--memory` that only just suffices: to 128% with a carry of 64 MiB on three nodes, and to 149% with one of 195 MiB on eight.
The output was exact. To be safe, give each node the size that a refusal names, and the size of the whole carry on top. That rule was not run.
By reading, a plan counts neither the carry that is kept for the next snapshot nor that a saver gathers all of it, however many nodes share the state.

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
- A tape that is mostly history is made at its size, and no longer grows to twice that (`exec/src/schedule.rs`).

## Tests

`compiler/tests/main/memory.rs`. On a cluster, two each in `tests/regressions/computation/test_delays.py` and `tests/regressions/flow/test_long_memory_programs.py`, which failed before.
`tests/regressions/flow/test_named_memory.py` runs six programs to their ends on the size that was named. The three without a long carry peaked at 60% to 68% of it, and the others are marked as open.
For tapes, `a_long_history_takes_its_own_size_on_a_tape_and_no_more` in `exec/src/schedule.rs`, which was not run without the fix. No random programs were tried, and no faults.

## Cost

Some programs that ran, in more memory than they were allowed, are refused. A search that nothing fits takes two or more times as long.

## What was tried and failed

Counting the carry three times left the overshoot at 10%, since caches fill whatever room there is. It also refused two programs that the simulator runs within their memory.

Letting a saver have only half its budget of chunks on the way to disk left eight nodes at 149%, against 137% in an earlier run without it. That was undone.
The figures of 128% and 149% are from that build. The smaller tapes alone took three nodes from 112–118% to 66–108%, before [E2](E2-state-evicted-in-a-switch.md) kept more carry.

## Attacks

The test of the named size had allowed 1.5 times `--memory`. It now allows 1.25, as the others do, and its cases with a long carry are marked as open.
Its five first cases, and the four tests above, were seen to fail on a build from before the fix. The compiler's tests were not.

`retune plan` still finds or accepts the plans of every scenario on that scenario's nodes, and a plan for each shipped program on four nodes of 4 GiB. On 1 GiB only `kurtosis.toml` is newly refused: it names 1,110 MiB.
The guides, `retune demo` and `bench/graphs/large.py` with 10,000 stages ran.

Two older tests were changed, and by reading are as strict. `a_plan_that_fits_nowhere_is_refused` gives its nodes 20 MiB less, so that the message still says 64 MiB.
The simulator's check of a proposal passes the floor, as the planner does, or it would count a first unit that will never run again.
