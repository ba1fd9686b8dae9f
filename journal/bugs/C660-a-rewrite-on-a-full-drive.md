# C660: A good copy could not replace an unreadable one on a full drive

## Who found it

Reading the code for [C603](C603-blocks-that-fit-no-drive.md). It was seen only in the store's tests.

## How it showed, and its cause

A label that was written again always went to the drive that had it, even if only another had room.

## The fix

It then goes to another drive, and the old record is freed once the new one is synced.

## Tests

`a_record_is_written_again_elsewhere_if_its_drive_has_no_room` in [drives.rs](../../crates/store/src/tests/drives.rs)

## Cost

None.
