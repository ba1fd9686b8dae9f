# A68: DADA files of three instruments are scrambled

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of file formats, at d8f0b98b.

## How it showed, and its cause

DADA files of three instruments are scrambled.

## Tests

- [test_a_dada_file_that_is_packed_in_heaps_is_not_misread](../../checks/finds/files/test_files_recorders.py)
