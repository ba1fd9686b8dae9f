# A49: files that began at different times were fed side by side

## Status

Fixed for the files that begin a stream. For later scans, see [A56](A56-later-scans-shifted.md).

## How it showed

Found by an independent tester. The manual says to feed each VDIF station to its own slice. If one file began a frame later, all its samples were put a frame too early, and beams mixed different times.
The same held for GUPPI's sub-bands and for DADA. At most, a note proposed another `start`.

## Cause

Each slice's note knew only its own files.

## Fix

The note also has the time of token 0. A feed writes its note, then reads those of the other slices, and withdraws if they disagree. So of two that start at once, one sees the other.
To align the files instead would need flags for the later one, and would drop the start of the earlier one if it came second.

## Tests

`test_stations_whose_files_begin_at_different_times_are_not_put_side_by_side` in `tests/formats/test_recorded_edges.py`.
