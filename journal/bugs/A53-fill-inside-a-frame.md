# A53: a VDIF frame that ended in a recorder's fill pattern was flagged as real

## Status

Fixed.

## How it showed

Found by an independent tester. A fill that began in the middle of a frame left that frame's header sound, and the pattern was read as voltages. A file that began with a fill was refused as having no valid frame.
One invalid frame with too high a number also made every second a frame longer, although the program stated the true rate.

## Cause

Only headers were searched for the pattern, and the search for the first valid frame took a length from it.

## Fix

The last eight bytes of each frame are checked too, and a leading fill is skipped. The program's rate need only fit the valid frames.

## Tests

`test_every_frame_that_a_recorder_has_filled_is_flagged` in `tests/formats/test_recorded_edges.py`.
