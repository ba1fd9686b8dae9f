# F10: 40 GB/s was never reached

## Status

Open. [200 machines](../last-runs-on-200.md) sustain 19 GB/s under drift, and their switches stall for up to 1 s. [1,000 nodes](../thousand-machines.md) sustain 2 GB/s through ten moves of state, and stall for up to 0.6 s in changes of layout. Earlier runs also showed three faults, which no test shows:

- On 200, [a switch behind 2 TB of backlog](F10-switch-behind-terabytes.md) stalled for 4.6 s.
- On 200, [a second run on the same nodes](F10-second-run-starts-late.md) began with a delay of 3.5 s, against 0.8 on fresh ones. Restart the nodes of a large cluster between runs.
- On 1,000, [nodes of one core could not carry state](F10-state-on-nodes-of-one-core.md) at 238 frames a second, and a move stalled for 1.9 s.

## How it showed

Who first found it is not recorded. The review of a789985 took it from the README.

200 machines held 22 GB/s with an earlier design, and 66 nodes of the present design held [13 GB/s](../many-sources.md). Nothing had run on more than 600 machines.
1,000 nodes had run only as processes on one machine, and [in a model](../../docs/scale.md).

## Cause

The machines' raw TCP was 50 GB/s in all, and the sources fell behind at half of that. Above 14 GB/s, [pauses set the p99 delay](../tail-delay.md#what-is-left).

## Fix

In part. [The slow start and late look-ahead](../tail-delay.md) are mended. Before that, no rate was sustained.

## Tests

`test_the_standard_chain_keeps_up_with_the_whole_array` in `tests/large/test_full_rate.py` is marked as open, and runs only when named. It runs the telescope's scenario at its full shape, flat out for 3 s, on two nodes of one core each, and demands 40 GB/s.
On crowded cores 0.1 to 0.4 GB/s came through.

So it shows that the suite has never seen that rate, and how far the machine at hand is from it. It does not show that 200 machines would fall short, nor anything about 1,000.
It will fail on any one machine however good the product is. `bench/machines/telescope.toml` is the real test.

## Cost

None.

## What was tried and failed

Home copies alone did not raise the rate on 200 machines, whose links were a third slower than the earlier ones. Sending without grants collapsed.
