# A473: After a change of leader, `switch` was answered with another order's plan

## Who found it

An independent test of the clients' record at 572a65b0, on real processes.

## How it showed, and its cause

A request knew only the epoch of its proposal, and took any later plan that an operator had ordered for its own.

## Fix

The commit of an ordered plan records which proposal it came of. A request is answered from that record, also once the plan has gone, and is begun again if there is none. The last 16 are kept. An older request is told that its outcome is unknown.

## Tests

- `a_switch_that_was_only_proposed_is_made_after_that_of_another` in [answers.rs](../../crates/sim/tests/main/orders/answers.rs)
- `a_switch_that_was_committed_is_answered_with_its_own_plan_and_not_made_again` in [answers.rs](../../crates/sim/tests/main/orders/answers.rs)

## Cost

Format: a new section of the control store.
