# A627: `reprocess` split a GUPPI observation whose first block begins before `PKTSTART`

## Who found it

An independent test of the clients and connectors at 8602a251.

## How it showed, and its cause

The first file became an observation by itself. Its offset from the stated start was negative, which gave it no place and no time.

## Fix

[Sorting by `PKTIDX`](A482-a-guppi-file-of-one-block.md) joined the files, but the whole observation then had no time. The offset may now be negative.

## Tests

`test_guppi_files_that_begin_before_pktstart_are_joined_and_have_their_time` in [test_files_that_continue.py](../../tests/formats/test_files_that_continue.py)

## Cost

`feed` now checks the time of such files, as it does that of others.
