# E3: the old plan goes while it still serves a reader

## Status

Fixed.

## How it showed

Found by the review of a789985, in its parts on switches with state and on the test suite.

In the simulator, a reader of state stood still for 3 to 15 s after the plan that it lived on had left the view.

## Cause

A plan could go in two ways without regard to such a reader.

- A snapshot beyond the cut was taken to mean that every reader was done, although one had outrun the new plan on the old one. That was mended first.
- The view holds three plans. Ten seconds after the last switch, or at once for the tuner, a fourth pushed out the oldest. Its reader then waited for a replay from the snapshot.

## Fix

While three plans are in force, output is moving, and a reader depends on the oldest, every switch that must not stall waits, and is then refused
(`controller/stalls.rs`, `too_many_plans`). `--stop-the-world` and the loss of a node still push the plan out.

So that the wait ends, a reader that has lived on the old plan beyond the cut for a second asks it for one unit at a time (`consumer/fallback.rs`).
A new plan with state must redo that work, and a slower one would otherwise never catch up.

## Tests

`a_fourth_plan_does_not_push_out_the_one_that_a_reader_lives_on` (`crates/sim/tests/main/state.rs`): without the refusal, 4 of its 16 seeds stall for 0.6 to 1 s.
`a_snapshot_does_not_retire_the_plan_on_which_a_reader_has_outrun_the_new_one` has the first case. The head start has only a unit test.
In 100 seeds beside a slow node it cut the deliveries from beyond the cut from 696 to 206. None of this was staged on real processes.

## Cost

Under heavy overload a third switch in a row can be refused: 3 of that test's 48 were. While a slower new plan catches up, output flows below the due rate.

## What was tried and failed

Nothing.

## Attacks

Only read. A watcher cannot send a reader's report. A reader whose reported position keeps changing can keep an old plan in force, and two such plans now have further switches
refused, until `--stop-the-world`. That needs the right to read, which can hold up the whole run anyway. On a stream at rest nothing is refused.
