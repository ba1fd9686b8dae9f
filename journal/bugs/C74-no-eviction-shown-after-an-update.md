# C74: `status` may show no eviction after an update that should need one

## Status

Open, and not traced. It may have come with [rehearsals](../rehearsal.md), or with another change of the same day.

## How it showed

Its test failed in one of two runs of the whole suite, on 1d295ddb. `set_table` succeeded, but `status` did not then list the slow guest as evicted.

## Tests

`test_a_slow_guest_is_evicted_when_the_host_needs_room_for_a_table` in `tests/guests/test_slow_guest.py`. We marked it after it had failed, and changed nothing else in it.

## What was tried

Nothing.
