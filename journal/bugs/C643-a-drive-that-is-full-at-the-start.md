# C643: A drive that was full when it was added failed every write of its node

## Who found it

An independent test of the operator's tools at c7f8ded0.

## How it showed, and its cause

It could not begin a journal. A store without one counted as having frees to sync, so it had a part in every write.

## The fix

A store that has never had a journal has nothing that a restart could find. It is left out of writes that deal it nothing, and passes a probe while another drive has room.

## Tests

[test_room_on_drives.py](../../tests/storage/test_room_on_drives.py), and `a_drive_that_is_full_from_the_start_is_passed_over` in [drives.rs](../../crates/store/src/tests/drives.rs)

## Cost

None.
