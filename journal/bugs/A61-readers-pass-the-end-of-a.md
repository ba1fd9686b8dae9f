# A61: Readers passed the end of a replaced or removed output

## Who found it

An independent test of live changes, and one of clients' records, at d8f0b98b.

## How it showed, and its cause

An end was put a guessed time ahead of the input. At rest that is no distance, and a slow commit outlasted it. A batch that came meanwhile reached the old reader, and the new one too.

## Fix

The end is [fenced before it is committed](../fenced-ends.md). A node never serves a reader beyond a fence or an end that it knows of. The simulator now refuses any delivery beyond a fenced end.

## Tests

[test_fenced_ends.py](../../tests/guests/test_fenced_ends.py)

## Cost

`remove` and `replace` take one more commit and poll. If the leader dies meanwhile, the ending outputs wait at the fence for the next. It needs cluster version 30.
A reader can still pass an end if both it and a node that was marked down hear from nobody with a newer view.
