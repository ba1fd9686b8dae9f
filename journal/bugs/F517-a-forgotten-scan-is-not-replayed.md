# F517: A whole history refused to replay a forgotten scan

## Who found it

An independent test of changes to a running program at 572a65b0, on real processes.

## How it showed, and its cause

A folder kept a forgotten guest's versions, but not the note that its tables were removed. The replay then wanted a horizon that the run never reached.

## Fix

A save lists the tables of every forgotten guest as removed, under its unique name, so that a later guest of the same name is still checked.

## Tests

- `test_a_forgotten_scan_replays_on_all_the_input_from_where_it_began` in [test_replayed_guests.py](../../tests/tables/test_replayed_guests.py)

## Cost

None.
