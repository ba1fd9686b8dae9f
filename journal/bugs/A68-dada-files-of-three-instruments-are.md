# A68: DADA files of three instruments are scrambled

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of file formats, at d8f0b98b.

## How it showed, and its cause

### DADA files of several instruments are scrambled
P217, P87. Plain use.
`INSTRUMENT LowCBF` (SKA-Low), `MeerKAT` and `KPSR` store heaps of 32, 256 and 128 samples for each channel. They are read without a word, and 99% of the values are misplaced.
Cause: `formats/src/dada/layout.rs`, `PACKING_INSTRUMENTS`, lacks them. Its `LFAASPEAD` is the name of an unpacker in dspsr, which matches `LFAASP`. dspsr also has unpackers for `MidCBF` and `Boreas`.
Fix: take the names from all of dspsr's `matches` functions. A `RESOLUTION` of several samples with no `ORDER` is a sign that needs no list.
`test_a_dada_file_that_is_packed_in_heaps_is_not_misread`

## Tests

- [test_a_dada_file_that_is_packed_in_heaps_is_not_misread](../../checks/finds/files/test_files_recorders.py)
