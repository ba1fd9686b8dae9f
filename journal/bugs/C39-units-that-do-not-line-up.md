# C39: a chain of pieces whose spans did not line up stopped for ever on small disks

## Status

Fixed.

## How it showed

Found by an attack on the fix of [C4](C4-needs-of-disk.md).

Six pieces in a row had units of 11 to 16 frames, on disks of 15 MiB. `switch` took the plan, and no output ever came. A switch to another plan did not bring it back.

## Cause

The disks were checked, and input was let in, for three of the longest units: 48 frames. But each piece rounds its needs up to a whole unit of the one before, so the first output waited for 66.

## Fix

Both now count the longest such wait, if that is more (`span_to_hold` in `frames.rs`). The planner already worked it out, to foresee stalls.

## Tests

`test_there_is_room_for_a_chain_of_units_that_do_not_line_up` in `tests/storage/test_room.py`. The plan is refused, and runs on the size that the refusal names.

## Cost

Such plans need larger disks. Plans with up to two pieces in a row, or with equal spans, need what they did. Each offer of a block costs a pass over the plan's stages.

## What was tried and failed

Nothing.
