# G8: a forced switch of `kurtosis` to `unfused` once stalled for 1.3 s, and overstepped the memory

## Status

Open until its test has been seen to pass often enough, which it does not [on slower cores](#on-slower-cores). The cause of the stall is mended. The memory was never overstepped again, so no cause of that was found.

## How it showed

Who first found it is not recorded. The review of a789985 took it from [the entry on stalls](../switch-stalls.md).

In the harness, as [switch-stalls.md](../switch-stalls.md#left) says.

Later, with [the forecast](E6-slow-frames-on-one-core.md) and [the trial](E7-slow-links.md): four nodes of 3 GB at 100 MB/s went to `unfused` and back to `dealt`, twice.
Three runs of three stalled, for 0.87, 0.71 and 0.57 s. With no switch, `unfused` had 0.06 s and `dealt` 0.13 s, in one run each. Other work took three quarters of the cores in all five.
The peak was at most 1.8 GB a node.

## Cause

On six quiet cores three runs of three stalled, for 0.59, 0.67 and 0.76 s, each at the first output of `dealt`. Under either plan by itself, gaps were mostly under 0.3 s.

That first task needs more memory than the node has touched in advance (`Settings::working_set`). In the run that was traced the node's resident size went from 1.2 to 1.7 GB during it, and a first touch costs 2.5 s a gigabyte here.
So a task of 0.3 s had not ended after 0.9 s. The old plan was asked in time, but its tasks on that node waited for up to 0.3 s, since a task gives way only between tiles.

Later tasks were hit too. A node has a frame only every few seconds, and the pool keeps little beyond its reserve. Tasks of 0.26 s took 0.7 to 1.3 s as it grew again, and three runs stalled for 0.9, 1.0 and 1.7 s.

## Fix

The reserve now covers the tables and tiles of all the plans that a node has prepared, up to three quarters of its `--memory` (`Settings::working_set`).
The preparer touches it before it builds the kernels, so a node is not ready for a plan until then. It shrinks again when a plan goes.

Touching used to borrow every idle page until it was done, which under load would have sent running tasks to fresh ones. It now takes one untouched chunk at a time (`retune_buffer::reserve`).

## Tests

`tests/switches/test_kurtosis.py` failed without the fix, and so did two more runs of its scenario. With it there were six passes of six, and stalls of 0.37 s in the two runs whose figures were kept.
That is about one task of `dealt`, so cores that are a third slower might fail it. It therefore keeps its mark.
The test now gives the witness the longest gap of each switch that stalled, with the same limits. It passed once in that form, and has not been seen to fail in it.
After the tests were regrouped, its scenario named a program that was not there, and the mark hid that. The mark now excuses only lateness. With the path mended, it has passed once.
The 17 tests in `test_loop_memory.py`, `test_long_memory_programs.py` and `test_named_memory.py` passed once with the fix.
`a_reserve_grows_without_taking_the_idle_pages_and_stops_at_the_limit` (`crates/buffer/src/pool.rs`) tests new code, so it was not run without the fix.

## On slower cores

At 69461e10, on a busy machine, a task of `dealt` took 0.51 to 0.71 s, and not 0.3. Five of six switches to `unfused` were then called off, in three runs.
The busiest node needed 0.70 to 1.02 s for each frame of that plan, and frames come 0.67 s apart. So it could not have kept up, which `--force` would excuse. What `--force` does not excuse is a likely stall:

| reason | switches | by |
|---|--:|---|
| a frame takes 360 ms longer, where 350 are allowed | 1 | the nodes' times |
| a frame takes 371 to 440 ms longer | 3 | the cost model, since most nodes had yet to time all their tasks. Those timed so far gave 183 to 277 ms |
| only one frame in 1,023 ms | 1 | the nodes' times |

These are [the stated rules](../../docs/plans.md#probation), so nothing was changed. It is not known whether those switches would have stalled for over 500 ms.
The test's mark also excuses a switch to `unfused` that is called off as too slow. It excuses no other refusal, none of `dealt`, and no broken promise but that on stalls.

## Cost

A program with large tiles keeps more memory resident: 2.27 GB of 3 in this case, where it peaked at 1.7 to 1.8. The planner's figure for tiles is an upper bound, and here nearly twice what they take.
A switch to a hungrier plan takes longer by the time of touching, which is 2.5 s a gigabyte in this virtual machine.

## What was tried and failed

Touching more in advance, for every run. With 2.25 GB in place of 1.5, the longest stall was 0.26 s in one run. With 2.06 GB (three copies of the tables) it was 0.28 and 0.54 s, the latter while the machine fell short.
That was not kept: two runs prove little, and it makes every program with large tables take more memory.

Earlier tries to reproduce it, in which all nodes shared four cores with other work. Gaps include the time between frames.

| antennas, nodes, a frame every | `--memory` in MiB | the forced switch | peak in MiB | longest gap before, and after |
|---|---|---|---|---|
| 512, 6, 2 s | 1,907 and 2,048 | refused for memory | 1,437 | |
| 512, 6, 2 s | 2,400 | made | 1,438 | 2.1 s, 2.6 s |
| 64, 3, 0.5 s | 256 | refused for memory | 173 | |
| 64, 3, 0.5 s | 345 | made | 173 | 0.5 s, 0.6 s |
| 64, 3, 0.5 s, beside three other clusters | 360 | made | 209 | 1.1 s, 1.1 s |
| the same | 420 | made | 289 | 0.9 s, 2.5 s |

No node overstepped its memory. Two of the longer gaps may be the stall, or may be the other work. A verdict needs six cores of their own, at half the program's full rate.

## Attacks

No node went beyond its memory, and no output was wrong or lost. Each case ran once, beside other work, with the pool's budget of [C48](C48-memory-of-compiling.md).

| case | `--memory` in MiB | peak |
|---|---|---|
| `kurtosis` with 64 antennas under `dealt`, at 150 MB/s. The planner asks for 281 | 285 | 231 |
| the same through four forced switches, which need about 421 | 422 | 383 |
| full size, two switches, four nodes on two cores | 2,861 | 2,157 |

In the last, the first plan took 11.6 s, and preparing for a switch 0.5 and 0.7 s. No node was left out. Both switches stalled for 0.56 s, on a third of the cores that the test has.

The rest was only read.

- Tables and tiles come out of the pool, so what was touched is what they then use. The touch stops at the pool's limit.
- If all nodes are slow alike, none is left out: the controller's patience begins when half are ready.
- The touch has no limit of time, and cannot be called off. A busy node that alone gets tiles of gigabytes may outlast a patience of 3 s, and be left out of that plan.
  If the plan cannot do without it, the switch is dropped after 20 s, the pages go back, and the request is refused in the end. Only large tables could do that before. The old plan goes on meanwhile.
