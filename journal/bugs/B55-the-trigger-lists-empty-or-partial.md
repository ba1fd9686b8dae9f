# B55: The trigger listed empty or partial files as the dump, or dumped another input

## Who found it

An independent test of the burst search and calibration, at d8f0b98b.

## How it showed, and its cause

The lock on a dump's name was an empty file, which a kill left there. A restarted trigger took any file of that name for the dump, even one of another `--slices`. It always dumped the first input.

## Fix

A draft gets a free name in one step, with no lock. The name says the input, the tokens and both ends of the slice, and a file that is too short is made again. Every input that the scores depend on is dumped.

## Tests

[test_trigger_dumps.py](../../tests/clients/test_trigger_dumps.py)

## Cost

The dumps have longer names.
