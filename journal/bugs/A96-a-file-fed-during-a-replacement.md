# A96: A replacement that is under way is not compared with files fed meanwhile

## Status

Open. The fix that is suggested below is untried.

## Who found it

An independent test of the fix of [A91](A91-a-replacement-misreads-a-running-source.md), at 7803c34b.

## How it showed, and its cause

A `replace` and a short `feed` of VDIF, 100 ms apart, both succeeded, though the new `unpack` contradicted the headers.
The client of `replace` checks the slices' records once, before its request, and a feed checks only the programs that are committed while it runs.

## Fix

Send a digest of the records' packings with the request, and commit only if that still holds. The controller cannot read a record today.

## Tests

- [test_remainders_unpack.py](../../checks/finds/remainders/test_remainders_unpack.py)
