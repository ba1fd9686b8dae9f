# A6: removing one output changed the bits of another

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on the control plane.

In a program with two inputs, one of which had ended, `remove --discard-unread` made an unrelated stage go on from another stage's value as its state.

## Cause

Beyond the end of an input, `Graph::front` works out how often each stage can ever fire, so that spent stages need nothing more. That count included removals.
So a name dropped out of the carry at the very position of a removal. A snapshot there keeps its key, and its chunks are numbered by place, so they shifted.

## Fix

The count goes by the ends of inputs alone. A removal counts through `Life::is_over`, only once it has been passed.

## Tests

`no_amendment_changes_the_carry_up_to_its_position` in `crates/stages/tests/main/amendments.rs` failed without the fix.
The simulator now checks the same at every amendment, and in amended runs that every value which any task makes or is given equals all others of its name.
`no_amendment_changes_what_lies_before_it_wherever_the_inputs_end` in `crates/sim/tests/main/names.rs` failed on 45 of 64 seeds without this fix and those of A4, A19 and C1.
On real processes: `tests/guests/test_removal.py`.

## Cost

None.

## What was tried and failed

Nothing.

## Attacks

64 fresh seeds of its scenario, with 259 removals, uneven ends and power cuts, and 96 of the one that mixes amendments with drawn faults. It held.
