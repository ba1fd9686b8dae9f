# C41: just after a burst of input, a switch with state takes effect only beyond the backlog

## Status

Open. No output is wrong, lost or stalled. It came with the fix of [E4](E4-cut-behind-a-quick-shard.md), whose stall was worse.

## How it showed

Six minutes of work were fed in two seconds. A switch that was asked for a moment later returned after 10 s, with its cut beyond the end of the stream, in two runs of two.
It did so without the test's second reader too. Asked for 8 s later, it took effect at once.

## Cause

With state, the cut lies a window beyond what has been delivered. A window is 2.5 s of *input* at its recent rate, and after such a burst that is the whole backlog.

## Fix

None. Switch again a few seconds after the burst.

## Tests

`test_a_reader_that_waits_at_the_end_of_the_backlog_does_not_put_a_switch_off` in `tests/python/test_catching_up.py`, unchanged, and marked as open.

## Cost

None.

## What was tried and failed

Nothing was tried. The window of a reader that waits for state could be held to a multiple of the rate of delivery, or nodes could report how far their state has got.
