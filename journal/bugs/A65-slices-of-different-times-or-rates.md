# A65: Slices of different times or rates were put side by side

## Who found it

An independent test of file formats, at d8f0b98b.

## How it showed, and its cause

Scans were compared only just after the note had been written. So a file that lay wholly among zeros was never compared, nor was the repeat of a feed that had been killed at that moment.
A scan had no rate or band, so only first samples were compared.

## Fix

Every feed that has yet to send a sample is compared, before it opens its slice and again after it has written its record. Scans have their rate and band, and must agree at both ends of their overlap.

## Tests

[test_placing_files.py](../../tests/ingest/test_placing_files.py), [test_long_series.py](../../tests/ingest/test_long_series.py)

## Cost

Antennas whose headers give different bands need `--at`.
