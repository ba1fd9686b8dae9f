# A70: Labels are wrong: a mirrored sideband, the default frequency, channels as polarisations, a leap second, a pointing

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of file formats, and one of clients' records, and one of the guards, at d8f0b98b.

## How it showed, and its cause

### A lower sideband is taken for an upper one, in two ways
P86, P222. Plain use.

- With no declared band, `feed` accepts a negative `OBSBW`. A tone at 1400.25 MHz is at 1399.75 MHz in the filterbank. DADA and VDIF files are refused in that case.
  Cause: `guppi/reader.rs`, `open`, never sets `unusual_band`. Fix: set it. `test_a_guppi_file_of_a_lower_sideband_does_not_get_mirrored_labels`
- Voltages with a negative `BW` fit `order = "falling"` with the default sideband, as the table in hardware.md suggests. A copy read to `.dada` then has a positive `BW`, and a tone moves from 1400.25 to 1400.75 MHz.
  Cause: `formats/src/recording.rs`, `contradiction`, ignores the sideband of channelised voltages. Fix: check it for complex samples. `test_voltages_with_a_negative_bandwidth_keep_their_sideband`

### A dump calls channels polarisations, unless `channel` is the last axis
P86, P87, P228. Plain use.
`ci8[channel=8, pol=2]` gives `NCHAN 1`, `NPOL 16`, and an eighth of the true `BW`.
Cause: `formats/src/dada/written.rs`, `encode`. Fix: find the axis by name and write the true `ORDER`, or refuse.
`test_a_dump_does_not_call_channels_polarisations`

### Two kinds of header escape the check of the band
P222. Plain use, with a wrong band.

- A filterbank with a table of `fchannel`, as SIGPROC's `splice` writes. Falling channels at 1400 MHz are accepted for rising ones at 600 MHz. Cause: `formats/src/sigproc.rs` reads the table and drops it.
  `test_a_filterbank_with_a_table_of_frequencies_is_checked_against_the_band`
- VDIF whose EDV 3 header gives an eighth of the declared width. Cause: `vdif/reader.rs` leaves `bandwidth` empty. `test_vdif_whose_headers_give_another_width_is_refused`

Fix: pass both on to `contradiction`.

### A file of 1,400 MHz gives a filterbank of 58.6 MHz (K75)

- **Kind:** wrong answer. **Breaks:** P86. **Takes:** plain use of `programs/kestrel.toml` with its default labels.
- **What happens.** `feed` and `read` both succeed, and the filterbank has the program's default band.
- **Repeats:** 4 of 4.
- **Cause.** `Feed::run` in `cli/src/commands/feed.rs` only prints the `corrections`.
- **Fix.** Refuse, as for a declared band. Or let the file's values replace defaults that the user never gave.
- **Test:** `test_record_files.py::test_k75_a_filterbank_has_the_frequency_of_the_file_that_was_fed`.

### Times after a known leap second are one second late (K76)

- **Kind:** wrong answer. **Breaks:** P86. **Takes:** a run that crosses a leap second. 120 s after 2016-12-31T23:59:00, `labels` says 00:01:00, and the truth is 00:00:59.
- **Repeats:** 4 of 4.
- **Cause.** Probably `Observation::time` in `formats/src/observation.rs`. The reader of VDIF does count leap seconds.
- **Fix.** Use that reader's table.
- **Test:** `test_record_files.py::test_k76_times_count_a_known_leap_second`.

### wrong label; P224; an unusual spelling

- The pointing `+54d43s` is written as 54°43′. `30m` gave 30°, once.
- `sexagesimal` (formats/src/pointing.rs) goes by place, and ignores the letters. Heed them, or refuse.
- `test_guards_pointings.py`
- 3 of 3

## Tests

- [test_vdif_whose_headers_give_another_width_is_refused](../../checks/finds/files/test_files_bands.py)
- [test_a_filterbank_with_a_table_of_frequencies_is_checked_against_the_band](../../checks/finds/files/test_files_bands.py)
- [test_voltages_with_a_negative_bandwidth_keep_their_sideband](../../checks/finds/files/test_files_bands.py)
- [test_a_guppi_file_of_a_lower_sideband_does_not_get_mirrored_labels](../../checks/finds/files/test_files_bands.py)
- [test_a_dump_does_not_call_channels_polarisations](../../checks/finds/files/test_files_written.py)
- [test_seconds_of_arc_are_not_taken_for_minutes](../../checks/finds/guards/test_guards_pointings.py)
- [test_k76_times_count_a_known_leap_second](../../checks/finds/record/test_record_files.py)
- [test_k75_a_filterbank_has_the_frequency_of_the_file_that_was_fed](../../checks/finds/record/test_record_files.py)
