# E31: A switch to a plan that answers much later stalls a little too long

## Who found it

An existing test, after sources began to [send unasked](../sending-unasked.md) and switches to be [guarded](../guard.md).

## How it shows

Seeds 11 and 23 of the test wait 543 and 525 ms too long, with no fault.

## The cause

It has not been traced, and no fix was tried.

## Tests

`the_old_plan_bridges_the_step_to_one_that_answers_much_later` in [switches.rs](../../crates/sim/tests/main/switches.rs)
