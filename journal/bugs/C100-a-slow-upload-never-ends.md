# C100: A table whose upload took over 15 s never arrived

## Who found it

An independent test of the clients at 86724841.

## How it showed, and its cause

`set` and `submit` of 64 MiB at 2 MB/s made no progress. Each chunk was sent again 15 s after it was stored, and the lowest chunks always went first.

## Fix

Chunks go in the order in which they fell due. None is sent again once the table is in force.

## Tests

[test_slow_upload.py](../../tests/tables/test_slow_upload.py)
