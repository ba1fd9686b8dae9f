# F474: A new leader undid only half of a switch

## Who found it

An independent test of the clients' record at 572a65b0, on real processes.

## How it showed, and its cause

The nodes that had been left out, the pinned layout and the plan's nodes were remembered only by the leader that committed the switch.

## Fix

The commit stores them. Of a plan that the operator wrote out it stores only that there was one, since the old plan is in the view and a sixth would not fit a commit.

## Tests

`a_new_leader_undoes_all_that_a_switch_has_changed` in [probation.rs](../../crates/protocol/src/controller/plans/probation.rs)

## Cost

Format: the same section as for A473.
