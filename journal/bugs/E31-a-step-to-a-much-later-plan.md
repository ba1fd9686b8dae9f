# E31: A switch to a plan that answers much later stalls a little too long

## Who found it

An existing test, after sources began to [send unasked](../sending-unasked.md) and switches to be [guarded](../guard.md).

## How it shows

Seeds 11 and 23 of the test wait 543 and 525 ms too long, with no fault.

## The cause

Both late frames lie before the cut, and belong to the old plan, which is `dealt` with tasks of 0.6 to 0.8 s. Each waited on its worker behind another task of that plan.
In seed 11 that one had been taken over from a node which then finished it first. Both seeds have gaps of over 350 ms with no switch.

Since [the dealer counts an arriving frame](../lucky-frames.md), the first 40 seeds have no stall, and the test demands that. Seeds 294 and 295 wait 526 and 581 ms, which is not traced. The quicker new plan could guard the old one before the cut.

## Tests

`the_old_plan_bridges_the_step_to_one_that_answers_much_later` in [switches.rs](../../crates/sim/tests/main/switches.rs)
