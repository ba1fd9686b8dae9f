# A67: Gaps between files were closed up, and parts were appended backwards

## Who found it

An independent test of file formats, and one of clients' records, at d8f0b98b.

## How it showed, and its cause

A file had a place in its observation only if it could work that out alone. A GUPPI file of one block or from before `PKTSTART`, a VDIF file within one second, and any filterbank could not, and were appended after any gap.

## Fix

Each file gives its headers' own counter: `PKTIDX`, the second, or `tstart`. The record keeps where that lay in the stream, and its step if any file has shown it.
If none has, the file is refused, unless one of the steps that recorders use puts it exactly at the end.

## Tests

[test_placing_files.py](../../tests/ingest/test_placing_files.py)

## Cost

Filterbanks of one pointing with a gap between them, and short VDIF files of no known rate, need `--at` or `--again`.
