# C89: A slice cannot be dumped while another has no source. An 8-bit reader of zeros takes quadratic time

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of file formats, at d8f0b98b.

## How it showed, and its cause

### Acknowledged samples cannot be dumped while another slice has never been opened
P168, P88. One source that has not started.
`dump --slice` says "there is nothing from sample 0 to 0". With `--to` it waits, and had not ended after 10 s.
Cause: `protocol/src/controller/ingest/inventory_poll.rs`, `stored`, gives 0 until the sources cover the token. That the fetch waits for the same reason is a guess. Fix: require only the slice to be covered.
`test_a_slice_can_be_dumped_though_another_has_no_source_yet`

### An 8-bit reader crawls while its spectra are zeros
P7, since the cost has no bound. Plain use, on beams that are zeros from the file's start.
Two million such spectra took 38 s, and as many of noise 0.2 s. `.levels` grew to four times the filterbank.
Cause: `formats/src/beam_files.rs`, `rescale`, writes the whole file again at every sync. Fix: write again only from the first spectrum that counts.
`test_a_beam_of_zeros_is_not_written_again_at_every_sync`

## Tests

- [test_a_slice_can_be_dumped_though_another_has_no_source_yet](../../checks/finds/files/test_files_written.py)
- [test_a_beam_of_zeros_is_not_written_again_at_every_sync](../../checks/finds/files/test_files_written.py)
