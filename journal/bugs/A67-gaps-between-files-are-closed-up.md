# A67: Gaps between files are closed up, and parts are appended backwards

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of file formats, and one of clients' records, at d8f0b98b.

## How it showed, and its cause

### Gaps between feeds are closed up
P218. A file left out, or named out of order.
A GUPPI file of one block, with no `PIPERBLK` or `PKTSIZE`, is appended after any gap. setigen ends its recordings with such files. No gap is seen after a file that begins before `PKTSTART` either.
Two parts of one filterbank are appended backwards, with only a note on `-D start`.
Cause: `guppi/reader.rs`, `place_blocks`, then gives no `place`, and `sigproc.rs` never gives one. The same guess refuses a rightly placed file of one block, if it has `PKTSIZE` and its `PKTIDX` counts samples.
Fix: keep the step and the next `PKTIDX` in the note. Compare a filterbank's `tstart` with the last scan's end.
`test_a_gap_before_a_guppi_file_of_one_block_is_refused`, `test_a_gap_is_refused_if_the_recording_began_before_pktstart`, `test_filterbanks_of_one_observation_are_not_appended_backwards`

### A gap between two VDIF files moves all later samples (K74)

- **Kind:** wrong answer. **Breaks:** P134, P218. **Takes:** plain use, with no `sample_rate`.
- **What happens.** Files of half a second state no rate, and one is missing. Both feeds succeed, and the second file's samples lie half a second too early. With the true `sample_rate` it is refused.
- **Repeats:** 4 of 4.
- **Cause.** `Reader::place` in `formats/src/vdif/reader.rs` has no rate by which to place such a file in its observation. This was only skimmed.
- **Fix.** Refuse to append a file of another second while the rate is unknown.
- **Test:** `test_record_files.py::test_k74_a_gap_between_vdif_files_is_seen`.

## Tests

- [test_filterbanks_of_one_observation_are_not_appended_backwards](../../checks/finds/files/test_files_joining.py)
- [test_a_gap_is_refused_if_the_recording_began_before_pktstart](../../checks/finds/files/test_files_joining.py)
- [test_a_gap_before_a_guppi_file_of_one_block_is_refused](../../checks/finds/files/test_files_joining.py)
- [test_k74_a_gap_between_vdif_files_is_seen](../../checks/finds/record/test_record_files.py)
