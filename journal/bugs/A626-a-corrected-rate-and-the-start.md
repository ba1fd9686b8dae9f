# A626: `reprocess -D sample_rate` left a wrong start

## Who found it

An independent test of the clients and connectors at 8602a251.

## How it showed, and its cause

A DADA file had an `OBS_OFFSET`, and a wrong `TSAMP` or none. Its outputs began 50 s off, or in 1970. The time of the first sample came from the header's rate alone.

## Fix

It comes from the rate that was given. That came with [the rule for joining files](../files-that-continue.md).

## Tests

`test_a_rate_that_is_given_places_a_later_file_in_time` in [test_files_that_continue.py](../../tests/formats/test_files_that_continue.py)

## Cost

None.
