# A85: A file whose start differs from the program's gets the program's time

## Who found it

The fix of [A70](A70-labels-are-wrong-a-mirrored-sideband.md) left it, and a later test showed it on real processes.

## How it showed, and its cause

It breaks P86, in plain use. A run's first and only DADA file began on 1 March 2024, and the program's `start` was a day earlier.
`feed` printed a note and succeeded. A dump of those samples had `UTC_START 2024-02-29-12:00:00`.

`feed` refuses another rate or frequency, but not another start, since later scans and `read --start` make a difference ordinary.

## Fix

If the program states a `start` and a rate, `feed` refuses files that begin a scan at another time, before it opens the slice. That covers later scans too.
`--relabel` overrules it. So do `--at` and `--again` beyond sample 0, since they exist to put files where their time does not.

## Tests

[test_contradicting_files.py](../../tests/ingest/test_contradicting_files.py)

## Cost

A script that feeds several scans to a program with a `start` needs `--relabel`.
