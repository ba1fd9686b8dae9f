# A700: A guest with a slower input can replay from a history that was saved too early

## Who found it

An independent test of the fixes in 02c8285a, on real processes.

## How it showed, and its cause

The fix of [A514](A514-a-replay-with-other-rates.md) checks an input's rate only if a table on it has changed in the history. If the change came after the save, the check of the horizon goes by the file's wrong rate, and passes. The replay succeeds with the stale table.

## Fix

`check_rates` also checks every stage with a table that is not in `removed`, if the history has a horizon and the guest's rates.
So such a replay now needs `every` even if it ends before the horizon. A history from an earlier release has no rates, and replays as before: it cannot show that the file's rate is wrong.

## Tests

[test_early_history.py](../../tests/guests/test_early_history.py)
