# A56: later scans of different times were fed side by side

## Status

Fixed, as far as a slice remembers: its first scan and its last 7.

## How it showed

Found by an independent tester. Two DADA stations fed two slices. One's first scan was 100 samples shorter, so the second scans were stored 100 samples apart, and all four feeds succeeded.
So they did if the second scans began a second apart, or if the first slice had been fed with `--at 0`.

## Cause

[A49](A49-slices-begin-at-different-times.md) compared only the time of token 0, and `--at` left that out of the note.

## Fix

The note has each scan's tokens and first time, with or without `--at`. A feed without `--at` withdraws if it would share a token with a scan that gives it another time.
Two scans that share tokens already were placed by the user, and may be continued. One slice alone is never refused.
To compare only where each observation begins would have been less code, but misses scans that begin a second apart, and sub-bands, whose observations have different names.

## Tests

`tests/formats/test_scans.py`.
