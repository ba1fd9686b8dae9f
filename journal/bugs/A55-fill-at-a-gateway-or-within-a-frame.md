# A55: a recorder's fill was flagged as real by a gateway, and in the middle of a file's frame

## Status

Fixed.

## How it showed

Found by an independent tester, as siblings of [A53](A53-fill-inside-a-frame.md). A gateway stored a VDIF frame that ended in the fill pattern as real.
So did the reader of files, if the fill began and ended inside one frame.

## Cause

A53's check was only in the index of files, and saw only a frame's last eight bytes.

## Fix

Both call `has_fill` on the whole frame. A gateway counts such a frame as invalid, and salvages it. The index now reads whole frames, so a file is read twice.

Inside a frame, a fill is 16 bytes or more. With 8, uniform noise at 40 GB/s would match about once in a century, by calculation.
A fill of only a frame's last four bytes is still taken for samples, since one frame of such noise in 2^32 ends so.

## Tests

`tests/gateway/test_fill_pattern.py` and `tests/formats/test_filled_frames.py`.
