# B56: An 8-bit filterbank of a beam that begins late is all 255, and is confirmed

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of file formats, at d8f0b98b.

## How it showed, and its cause

An 8-bit filterbank of a beam that begins late is all 255, and is confirmed.

## Tests

- [test_a_beam_that_begins_late_gets_levels_of_its_own](../../checks/finds/files/test_files_written.py)
