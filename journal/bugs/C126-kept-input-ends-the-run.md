# C126: With `--keep`, two lost nodes ended a run that needed nothing of theirs

## Who found it

An independent test of rare failures at c374c22e.

## How it showed, and its cause

All output had been confirmed, yet the next source was refused. Its recovery scan ended at the first missing block, even one that was kept only for dumps.

## Fix

The scan passes over frames that no output needs. See [lost input](../lost-input.md).

## Tests

`test_input_that_is_kept_only_for_dumps_stops_nothing` in [test_lost_input.py](../../tests/storage/test_lost_input.py)
