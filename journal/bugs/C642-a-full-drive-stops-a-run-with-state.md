# C642: One drive that other files had filled stopped a run with state

## Who found it

An independent test of the operator's tools at c7f8ded0.

## How it showed, and its cause

The backlog took every page of the other drive, so no snapshot could be written. Each store trusted the node's sums to protect its headroom, and those counted on the full drive's allowance.

## The fix

While any drive's file system has less than its allowance, input that can wait is written only if some drive has room for it beside its headroom. `status` names that drive.

## Tests

[test_room_on_drives.py](../../tests/storage/test_room_on_drives.py), and `beside_a_full_drive_the_other_keeps_its_headroom` in [drives.rs](../../crates/store/src/tests/drives.rs)

## Cost

Beside a full drive, each other drive keeps the whole headroom free.
