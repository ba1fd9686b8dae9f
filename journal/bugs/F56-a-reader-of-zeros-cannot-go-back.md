# F56: An 8-bit reader cannot go back to d8f0b98b while its file ends in zeros

## Status

Open. It bears on P143. Nothing is lost, since the newer release goes on with the file.

## Who found it

An independent test of the clients at 69461e10.

## How it showed, and its cause

If the levels are not yet fixed, the old reader says `b0.fil.levels: failed to fill whole buffer`. It expects floats for every spectrum, but `.levels` now ends at the last with signal.

## Fix

None. To lengthen `.levels` with a hole was rejected: for dead beams it would grow for ever, which [C89](C89-a-slice-cannot-be-dumped-while.md)'s fix ended.

## Tests

[test_remainders_levels.py](../../checks/finds/remainders/test_remainders_levels.py) shows the short file. It does not run the old release.
