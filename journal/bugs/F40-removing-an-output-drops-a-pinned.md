# F40: Removing an output dropped a pinned plan, and a history dropped a guest whose name came again

## Who found it

An independent test of live changes, and one of earlier leads, at d8f0b98b.

## How it showed, and its cause

The switch that leaves removed stages out always searched for a new plan, and forgot the pin.

A history knew versions only by name and position. So a guest that took a name again after 300 replacements pushed out the first one's versions.

## Fix

A paused or pinned plan now only loses the retired stages. A history lists its guests by id, and gives a later one of the same name an alias.

## Tests

[test_pinned_plan.py](../../tests/guests/test_pinned_plan.py), and `a_guest_keeps_its_versions_when_its_name_is_used_again` in [history.rs](../../crates/formats/tests/main/history.rs).

## Cost

What is left of such a plan is not fused anew. Speed was not measured.
