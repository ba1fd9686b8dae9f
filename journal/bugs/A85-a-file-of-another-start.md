# A85: A file whose start differs from the program's gets the program's time

## Status

Open. The fix that is suggested below is untried.

## Who found it

The fix of [A70](A70-labels-are-wrong-a-mirrored-sideband.md) left it, and a later test showed it on real processes.

## How it showed, and its cause

It breaks P86, in plain use. A run's first and only DADA file began on 1 March 2024, and the program's `start` was a day earlier.
`feed` printed a note and succeeded. A dump of those samples had `UTC_START 2024-02-29-12:00:00`.

`feed` refuses another rate or frequency, but not another start, since later scans and `read --start` make a difference ordinary.

## Fix

If the program states a `start`, refuse a file for sample 0 that has another, unless `--relabel` is given. Later scans would still get the program's times.

## Tests

- [test_a_first_file_of_another_start_does_not_get_the_programs_time](../../checks/finds/remainders/test_remainders_feeds.py)
