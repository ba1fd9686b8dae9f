# F32: a full buffer had rightly stamped late packets left out of dumps

## Status

Fixed, for overdue packets that take up to half of the buffer. No sample was wrong or lost.

## How it showed

Found by an independent tester. The outside check's scene `salvage`, with seed 464406, had zeros in a dump for 479,232 samples that were in the salvage file.

## Cause

Overdue packets wait in memory for their evidence. They were the first to give way, and were then salvaged as doubted.

## Fix

Up to half of the buffer, frames give way to them, since a dump can use a frame's salvage.
That alone left 97 of 100 packets doubted if the buffer had filled first, because all its frames were closed. So frames in that half now stay open until earlier ones are acknowledged.

## Tests

`a_late_stretch_is_not_doubted_because_the_buffer_fills` in `crates/gateway/tests/main/staged.rs`.
