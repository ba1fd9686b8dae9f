# F485: `reprocess` refused two scans of one source

## Who found it

An independent test of a night's observing at 572a65b0.

## How it showed, and its cause

The DADA files of two scans, or of two dumps, were taken for one observation with a gap.

All files of a run have one `UTC_START`.

## The fix

A file with `FILE_NUMBER 0` begins another observation if a gap lies before it. See [the design](../files-that-continue.md).

## Tests

`test_a_first_file_after_a_gap_begins_another_scan` in [test_files_that_continue.py](../../tests/formats/test_files_that_continue.py)
