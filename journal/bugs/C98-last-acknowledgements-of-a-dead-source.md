# C98: The last input of a dead source has no output until its slice is opened again

## Status

Open. The fix below is untried.

## Who found it

[The test of the standard chain through the loss of a host](../../tests/storage/test_main_job_loses_a_host.py), at 5fc04223.

## How it showed, and its cause

A source died before the leader had heard of its last acknowledgements. The program had tables, so its output stopped at the horizon. Nothing is lost, and the next source of the slice finds that input.
The leader asks the nodes what they hold of a silent source only in a run with `fill_after`.

## Fix

Take one inventory poll whenever a source falls silent, and when a term begins.

## Tests

[test_remainders_dead_source.py](../../checks/finds/remainders/test_remainders_dead_source.py)
