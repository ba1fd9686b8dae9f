# C89: A slice cannot be dumped while another has no source. An 8-bit reader of zeros takes quadratic time

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of file formats, at d8f0b98b.

## How it showed, and its cause

A slice cannot be dumped while another has no source. An 8-bit reader of zeros takes quadratic time.

## Tests

- [test_a_slice_can_be_dumped_though_another_has_no_source_yet](../../checks/finds/files/test_files_written.py)
- [test_a_beam_of_zeros_is_not_written_again_at_every_sync](../../checks/finds/files/test_files_written.py)
