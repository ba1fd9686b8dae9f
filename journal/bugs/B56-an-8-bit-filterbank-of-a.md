# B56: An 8-bit filterbank of a beam that begins late is all 255, and is confirmed

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of file formats, at d8f0b98b.

## How it showed, and its cause

### A late beam's 8-bit filterbank is all 255
P225, P11. Plain use.
Beam 1 is zeros for its first 300 spectra, while beam 0 is live. With `--bits 8`, all its later 700 spectra become 255, and are confirmed. Read alone with `--slice`, it is right.
Cause: `formats/src/levels.rs`, `Quantizer::measure`, has one `counted` for all files, so the other beams fix its levels at mean 0 and σ 1/8. Fix: count for each file.
`test_a_beam_that_begins_late_gets_levels_of_its_own`

## Tests

- [test_a_beam_that_begins_late_gets_levels_of_its_own](../../checks/finds/files/test_files_written.py)
