# C41: just after a burst of input, a switch with state took effect only beyond the backlog

## Status

Open on crowded cores, and fixed otherwise. No output was wrong, lost or stalled. It came with the fix of [E4](E4-cut-behind-a-quick-shard.md).

## How it showed

Six minutes of work were fed in two seconds. A switch that was asked for a moment later returned after 10 s, with its cut beyond the end of the stream, in two runs of two.
Asked for 8 s later, it took effect at once.

## Cause

With state, the cut lay beyond all that readers had asked for. They ask for 2.5 s of *input* at its recent rate, and after such a burst that is the whole backlog.

## Fix

Each node reports how far its state has got. The cut need lie no further than the quickest shard can get in 3 s, which is six times what a commit is allowed
(`controller/switch.rs`, `reach_at_pace`). It is never later than it was. If no shard has finished a unit for 2 s, no pace is known, and the old rule holds.

## Tests

`a_switch_just_after_a_burst_of_input_is_not_put_off_beyond_the_backlog` (`crates/sim/tests/main/state.rs`). Without the fix, a cut lay 1,272 frames ahead in a stream of 1,000.
`test_a_reader_that_waits_at_the_end_of_the_backlog_does_not_put_a_switch_off` in `tests/python/test_catching_up.py` is unchanged, failed before, and passes on quiet cores. So does the test of E4.
With six copies on eight busy cores it still failed 2 times of 30, with the cut beyond the end, so it is marked as open. Probably no pace was known then; that was not traced.

## Cost

A node's report has one more number, so the protocol's version has changed.
A shard that becomes over six times as quick just as the switch is committed can pass the cut, by half a second of its work at most. That was not seen.

## What was tried and failed

Nothing.

A lead for what is left, by reading only. A reader that has just joined at the end of the backlog may be counted for one report, which makes the rate of delivery look huge for 2 s.
`reach_at_pace` goes by the higher of that rate and the pace of state. Going by the pace of state alone was not tried.

## Attacks

E4's scenario was run with a burst (500 frames in half a second, at 100 ms each) and a switch 1.2 to 2.8 s in, with and without this fix. That was before the first three causes of [E11](E11-overload-with-state.md) were mended.

- E4's stall of many seconds did not return. One of 48 runs stalled for a second or more, and it did so without the fix too.
- Stalls of 0.5 to 0.9 s came in 6 of 24 runs, and in one without the fix, where the cut probably lay beyond the end of the stream. With a longer burst, 5 of 20 had them either way. They look like E11, and were not traced.
