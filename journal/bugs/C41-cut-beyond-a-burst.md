# C41: just after a burst of input, a switch with state took effect only beyond the backlog

## Status

Fixed. No output was wrong, lost or stalled. It came with the fix of [E4](E4-cut-behind-a-quick-shard.md).

## How it showed

Who found it is not recorded. A test that was already there failed on it.

Six minutes of work were fed in two seconds. A switch that was asked for a moment later returned after 10 s, with its cut beyond the end of the stream, in two runs of two.
Asked for 8 s later, it took effect at once.

## Cause

With state, the cut lay beyond all that readers had asked for. They ask for 2.5 s of *input* at its recent rate, and after such a burst that is the whole backlog.

## Fix

Each node reports how far its state has got. The cut need lie no further than the quickest shard can get in 3 s, which is six times what a commit is allowed
(`controller/switch.rs`, `reach_at_pace`). It is never later than it was. If no shard has finished a unit for 2 s, no pace is known, and the old rule holds.

A reader that has had nothing, and starts beyond all that state and other readers have reached, does not count as delivery. Nor does it bear on a cut while there is another (`controller/clients.rs`).

## Tests

`a_switch_just_after_a_burst_of_input_is_not_put_off_beyond_the_backlog` (`crates/sim/tests/main/state.rs`). Without the fix, a cut lay 1,272 frames ahead in a stream of 1,000.
`test_a_reader_that_waits_at_the_end_of_the_backlog_does_not_put_a_switch_off` in `tests/clients/test_catching_up.py` is unchanged, failed before, and passes on quiet cores. So does the test of E4.
With six copies on eight busy cores it still failed 2 times of 30 with only the first fix. The cause is under Attacks.
`test_nor_does_one_that_was_there_before_any_output_hide_the_backlog` fails in most runs without the second. With it, each passed 40 times of 40, in eight copies on three crowded cores.

## Cost

A node's report has one more number, so the protocol's version has changed.
A shard that becomes over six times as quick just as the switch is committed can pass the cut, by half a second of its work at most. That was not seen.

## What was tried and failed

Nothing.

## Attacks

What the first fix left was traced on real processes. A reader that starts at the end of the backlog is counted if its report comes before any other reader has been seen to advance.
The gauge of delivery then jumps to the end, and never falls. Its rate looks like 2,000 frames a second for 2 s, where state makes 5, and `status` shows no backlog from then on.
With two readers that start together, the cut lay beyond the end in three runs of three. A pace was known in each.
Going by the pace of state alone would not do: the cut past the work in flight goes by the same rate, and lay 1,000 frames ahead.

The furthest cut in the simulator's test, 539 frames ahead, is right. That seed's quickest shard makes 149 frames a second, and is 88 ahead of the output.

The last commit was attacked by reading, and held. A reader is left out only while it has had nothing and lies beyond all state, so no output that it waits for can come from a plan that is about to retire.
If it is the only reader it still bears on the cut, and the gauge only stands still until its first output. A reader that lies about having had nothing gains only that it is not waited for.
