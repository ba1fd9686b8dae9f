# A63: A slice forgot what it held: files were doubled or skipped, scans were misaligned, and a gateway lost its origin

## Who found it

An independent test of clients' records, and one of earlier leads, and one of the gateway, at d8f0b98b.

## How it showed, and its cause

- A loop over 17 files that was run again doubled 16 of them, and a ninth scan let one of 10:03 lie beside one of 10:02. The log dropped files, scans and observations without saying so.
- A mended file of 80 MiB was skipped with success, since only 257 stretches of it were hashed.
- A feed erased a gateway's origin, and a gateway erased the list of files. Each overwrote a note that it could not parse.

## Fix

A slice has [one typed record](../slice-record.md), of which each writer changes only its part. It says when it has dropped entries, and what only those could have decided is refused. Files are hashed whole. This needs cluster version 30.

## Tests

[test_long_series.py](../../tests/ingest/test_long_series.py), [test_slice_record.py](../../tests/gateway/test_slice_record.py), [tests.rs](../../crates/client/src/feed/tests.rs)

## Cost

A file is read once more before it is sent. After about 450 files without times, or fewer with many slices, each needs `--at` or `--again`.
