# C109: With `--dump`, the trigger prints no candidates while no controller leads

## Status

Open. It breaks P41, by which output goes on with no controller. Nothing is lost.

## Who found it

It was a known issue with no test until 69461e10.

## How it showed

Two triggers read one search with fixed tables, and the controller was killed before the second burst. The trigger without `--dump` printed it. The other did so only once the controller was back, and its dump was then exact.

## Cause

A candidate's samples are saved before it is printed (P234), and [a dump](../../crates/cli/src/commands/trigger/dumper.rs) waits for a leader.

## Fix

None was tried. To print the candidate first would break P234, so a dump would have to work with no leader.

## Tests

[test_trigger_without_leader.py](../../tests/clients/test_trigger_without_leader.py)
