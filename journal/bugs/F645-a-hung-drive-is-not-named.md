# F645: `status` did not name a drive that hung

## Who found it

An independent test of the operator's tools at c7f8ded0.

## How it showed, and its cause

It said only that no read had ended, and the one folder in its JSON was the first. Only errors carried a folder.

## The fix

The watch of [F646](F646-copies-on-a-failed-drive-count.md) names the drive whose read or write has been under way longest. A node also logs each folder before it opens it, in case it starts on a hung drive.

## Tests

[test_failed_drives.py](../../tests/storage/test_failed_drives.py)

## Cost

None.
