# A101: A replay ignored the `sample_rate` that a guest had from its run

## Who found it

An independent test of the operator's tools at 86724841.

## How it showed, and its cause

`reference --history --guest`, with the same words as the `replace`, gave other values if a stage used `sample_rate`. `replace` builds a guest with the rate and frequency of the run, and the replay used the defaults.

## Fix

The replay takes both from the history, unless they are given.

## Tests

`test_a_replay_gives_a_guest_the_rate_that_it_had_from_the_run` in [test_tables_after_replace.py](../../tests/guests/test_tables_after_replace.py)
