# C113: A side guest that had failed long ago held the floor at the next replacement

## Who found it

An independent test of the core at 69461e10.

## How it showed, and its cause

A guest failed beside a sound main program. Later that program was replaced by one with only a best-effort reader. Input was then kept for the failed guest, so the disks would have filled. d8f0b98b goes on.

An output with only best-effort readers was no heir, even that of a replacement.

## Fix

A replacement never counts as best-effort.

## Tests

`test_a_side_guest_that_failed_long_ago_does_not_hold_a_scan_that_is_only_viewed` in [test_kept_input.py](../../tests/guests/test_kept_input.py)

## Cost

None is known.
