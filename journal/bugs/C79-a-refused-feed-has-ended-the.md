# C79: A refused `feed` had ended the running source, ended a fill or claimed the slice

## Who found it

An independent test of clients' records, and one of file formats, at d8f0b98b.

## How it showed, and its cause

`feed` opened its source before it made its checks. Opening fences the old source, ends a fill and records the slice.

## Fix

[The checks](../slice-record.md) run on the view first, and again after opening. With `--at`, the overlap is read back first if the slice is in use. That is not possible while another slice has yet to open.

## Tests

[test_refused_feed.py](../../tests/ingest/test_refused_feed.py), [test_placing_files.py](../../tests/ingest/test_placing_files.py)

## Cost

A feed asks the controller for its status two or three times more. Speed was not measured.
