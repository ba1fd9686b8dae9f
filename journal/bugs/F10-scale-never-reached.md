# F10: 40 GB/s and 1,000 machines were never reached

## Status

Open. With the present design, [200 machines](../two-hundred-machines.md) took 22 GB/s with too long a delay, and [965](../thousand-machines.md) did not hold 2 GB/s.

## How it showed

Who first found it is not recorded. The review of a789985 took it from the README.

200 machines held 22 GB/s with an earlier design, and 66 nodes of the present design held [13 GB/s](../many-sources.md). Nothing had run on more than 600 machines.
1,000 nodes have run only as processes on one machine, and [in a model](../../docs/scale.md).

## Cause

The rate is limited by the slowest source's machine. The delay comes from late look-ahead, and from a window of requests that opens slowly.

## Fix

None. Each of those two entries lists what a rerun needs.

## Tests

`test_the_standard_chain_keeps_up_with_the_whole_array` in `tests/large/test_full_rate.py` is marked as open, and runs only when named. It runs the telescope's scenario at its full shape, flat out for 3 s, on two nodes of one core each, and demands 40 GB/s.
On crowded cores 0.1 to 0.4 GB/s came through.

So it shows that the suite has never seen that rate, and how far the machine at hand is from it. It does not show that 200 machines would fall short, nor anything about 1,000.
It will fail on any one machine however good the product is. `bench/machines/telescope.toml` is the real test.

## Cost

None.

## What was tried and failed

Home copies alone did not raise the rate on 200 machines, whose links were a third slower than the earlier ones. Sending without grants collapsed.
