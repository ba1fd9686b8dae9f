# E12: the gaps of a first plan fell into the first switch

## Status

Fixed, for the two causes that were ours. What remains is a plan's own unevenness, which a control shows with no switch.

## How it showed

Found by the review of a789985, in its parts on the test suite, on switches and on switches with state.

In the simulator, as stalls of 0.5 to 0.9 s in the first switch of a run. Two tests had been eased to pass.

## Cause

1. A plan that was *submitted* with units of several frames kept them, although the guarantees say that a given plan's are cut to a frame.
2. Behind a long delay, the first ten units all went to the holders of frame 0. That was mended with [C10](C10-home-beyond-the-unit.md).
3. The first plan is chosen before any cost is known, and may be `dealt`. If a frame then takes one core a second, that plan delivers unevenly by nearly as much.

## Fix

A first plan's spans are cut to a frame (`Planner::first_plan`), and `retune why` says so.

The third is not the switch's doing. With frames of 1 s, 4 of 32 seeds have a gap of over 500 ms in the switch *away* from `dealt`, and 16 of the same 32 have one with no switch at all.
In the one that was traced, the late output lay four frames before the cut. [The guarantees](../../docs/guarantees.md) have always said so, and since [E6](E6-slow-frames-on-one-core.md) no switch leads *to* such a plan.

## Tests

In the simulator: `the_long_units_of_a_first_plan_stall_no_switch`, `a_switch_does_not_stall_while_one_node_is_asked_for_all_the_first_units`,
and `a_switch_to_frames_of_a_second_on_one_core_does_not_stall`, which runs the control for each seed that has a gap.

## Cost

A run cannot begin with units of over a frame. `retune switch --plan` gives them, once input flows fast enough to fill them.

## What was tried and failed

Nothing. Only a first plan that splits every frame would avoid the third, at the price of a corner turn for every program.

## Attacks

Only read. The test of long units has its seeds as before, and now excuses no promise.
