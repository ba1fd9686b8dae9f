# C89: A slice cannot be dumped while another has no source. An 8-bit reader of zeros takes quadratic time

## Who found it

An independent test of file formats, at d8f0b98b.

## How it showed, and its cause

### Acknowledged samples cannot be dumped while another slice has never been opened
P168, P88. One source that has not started.
`dump --slice` says "there is nothing from sample 0 to 0". With `--to` it waits, and had not ended after 10 s.
Cause: the controller's count of stored tokens, and the routes to input, both waited until the sources covered the whole token.
Fixed: only the part that is asked for must be covered.

### An 8-bit reader crawls while its spectra are zeros
P7, since the cost has no bound. Plain use, on beams that are zeros from the file's start.
Two million such spectra took 38 s, and as many of noise 0.2 s. `.levels` grew to four times the filterbank.
Cause: `formats/src/beam_files.rs`, `rescale`, writes the whole file again at every sync.
Fixed: a file is written again only when its own levels have changed, and zeros are not kept in `.levels`.

## Tests

- [test_short_dump.py](../../tests/clients/test_short_dump.py)
- [test_kept_data.py](../../tests/formats/test_kept_data.py), for the reader of zeros
