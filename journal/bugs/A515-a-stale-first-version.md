# A515: A forgotten scan replayed with a stale table

## Who found it

An independent test of changes to a running program at 572a65b0, on real processes.

## How it showed, and its cause

A `set` at position 0 takes the place of the first version. When the run forgot the scan, it noted only updates beyond position 0, so a folder that had been saved before that `set` passed for whole.

## Fix

Position 0 counts if the table has had any update. Versions beyond the horizon no longer count: nothing has used them, and they could have had every later save refused.

## Tests

- `test_a_forgotten_scan_does_not_replay_without_an_update_at_position_zero` in [test_replayed_guests.py](../../tests/tables/test_replayed_guests.py)

## Cost

None.
