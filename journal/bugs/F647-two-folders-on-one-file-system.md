# F647: Two folders on one file system each counted its whole size

## Who found it

An independent test of the operator's tools at c7f8ded0.

## How it showed, and its cause

With a `--disk` beyond the file system's size, the node counted on twice that size. The backlog then left no room to restore a dead node's copies.

## The fix

The folders on one device share its size, as they already did for the default allowance.

## Tests

[test_room_on_drives.py](../../tests/storage/test_room_on_drives.py)

## Cost

None.
