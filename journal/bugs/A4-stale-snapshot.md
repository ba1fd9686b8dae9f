# A4: after the last stage with state had left, `drain` hung and the floor could move back

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on the control plane, and through the outside check.

A guest with state joined a host without state, and was removed. `status` then counted one single copy for ever, and `drain` never returned.
When another such guest joined, the floor jumped back. A new subscription then got nothing, or with `--keep` wrong bits.

## Cause

Once the graph had no state, nothing touched `marks.snapshot` or `marks.saving` again. The next guest found the old `saving` whole, since it had no chunks, and the floor moved to it.

## Fix

Both marks are cleared while the graph has no state, and a `saving` below the floor is dropped. The wrong bits also needed A7.

## Tests

In every scenario, the simulator now checks that the floor never falls, that no snapshot is planned below it, and that a run without state keeps none.
`the_floor_leaves_its_snapshot_behind_when_the_last_state_has_gone` in `crates/sim/tests/main/names.rs` failed on 7 of 16 seeds without the fix.
On real processes: `tests/guests/test_guest_leaves.py` and `tests/guests/test_removed_state.py`.

## Cost

None.

## What was tried and failed

Nothing.

## Attacks

16 fresh seeds of its scenario, with 29 guests and 14 retirements, and 96 of the one that mixes amendments with drawn faults. It held.
