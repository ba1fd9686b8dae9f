# A700: A guest with a slower input can replay from a history that was saved too early

## Who found it

An independent test of the fixes in 02c8285a, on real processes.

## How it showed, and its cause

The fix of [A514](A514-a-replay-with-other-rates.md) checks an input's rate only if a table on it has changed in the history. If the change came after the save, the check of the horizon goes by the file's wrong rate, and passes. The replay succeeds with the stale table.

## Fix

It is open, and none was tried. In `check_rates`, check every stage with a table that is not in `removed`, if the history has a horizon.

## Tests

[test_guests_replay.py](../../checks/finds/guests/test_guests_replay.py)
