# B110: Input was freed with no output

## Who found it

An existing test, at 346d8543. Its seeds had passed before sources sent unasked and switches were guarded, which changed their timing. Whether the bug is older is not known.

## How it shows

Seed 6 breaks `NothingDiscarded` at 66.454 s: "the input from 7285 was freed with no output". The floor then rises from 7168 to 8960, with a snapshot. The only plan in force has its cut at 7280.
In the seconds before, the operator removes the two outputs of a failed guest with `--discard-unread`, and adds a replacement. The leader has changed twice.

## The cause

It has not been found, and no fix was tried. `KeptInput` may overlook a failed output, or the observer a removal that gave the input up.
The table horizon, 6355, lies below the floor in those commits, which may be a clue.

## Tests

`the_promises_hold_under_faults_while_guests_that_read_each_other_are_forgotten` in [replacements.rs](../../crates/sim/tests/main/replacements.rs)
