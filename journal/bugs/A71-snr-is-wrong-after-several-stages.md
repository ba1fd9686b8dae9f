# A71: `snr` is wrong after several stages. Outages and sidelobes give false candidates

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of the burst search and calibration, and one of earlier leads, at d8f0b98b.

## How it showed, and its cause

### `snr` is wrong after a sum of channels, a `decimate`, or a short integration

- **Kind.** Wrong answer, and bursts over the threshold are lost. It breaks P232.
- **It takes** plain use. Summing channels is the natural way to search more than 1,057 of them.
- **What happens.**
  - With four channels summed before `whiten`, a burst of 40 standard deviations is printed with 19.2. One of 13 is not printed.
  - With `decimate` by 6 before `whiten`, pure noise gives a candidate.
  - With `integrate = 4` and 1,024 channels, a burst of 16 standard deviations and width 32 is not printed.
- **Repeats** 4 of 4 for each test.
- **Cause.** `BurstSearch::of` in `crates/stages/src/chain/burst/search.rs` counts the powers in a channel from the ratio of two rates. It ignores what the stages in between do.
  The third case is `whiten`'s clip at ±31, which gives skewed powers a negative mean. For 1,024 channels and width 32, that was −6.7, −8.5, −7.8, −4.3 and −0.9
  of the trigger's standard deviations with 1, 2, 4, 8 and 16 powers. `--noise` cannot make up for a mean.
- **Untried fix.** Count the terms stage by stage, and ask for `--noise` if a stage is unknown. Allow for the mean and rms of clipped powers, or warn below 16 powers.
- **Tests.** `test_science_snr.py`, all four.

### Some outages give a candidate

- **Kind.** Wrong answer. It breaks P232: an outage gives none.
- **It takes** zeros in the input: (a) two of eight antennas come back for 10 spectra inside an outage; (b) they fail 18 spectra after the start; (c) the stream ends 19 spectra after an outage.
- **What happens.** Each gives a candidate at trial 0 to 3, from a sky with no burst.
- **Repeats** 4 of 4 for each case.
- **Cause.** `Excesses::record` in `crates/client/src/candidates/excess.rs` sees an excess only if the best boxcar of trial 0 is the widest. In (c), `finish` has no later output to tell it by.
- **Untried fix.** Accept any width where most beams have trial 0 at the same time.
- **Test.** `test_science_candidates.py::test_an_outage_gives_no_candidate`

### One bright burst gives two candidates

- **Breaks** P232, in plain use. known-issues.md calls it a limit.
- Beam 2 has an `snr` of 24.9, and beam 4 has 13.2. 3 of 3.
- **Cause:** `SIDELOBE_RATIO` in crates/client/src/candidates/clusters.rs is 2 for every array.
- **Fix:** go by the width of the beams, or join hits with the same time and trial in any beam.
- **Test:** `test_audit_bursts.py`.

## Tests

- [test_a_bright_burst_gives_one_candidate](../../checks/finds/audit/test_audit_bursts.py)
- [test_an_outage_gives_no_candidate](../../checks/finds/science/test_science_candidates.py)
- [test_a_wide_burst_is_found_with_a_short_integration](../../checks/finds/science/test_science_snr.py)
- [test_noise_gives_no_candidate_after_spectra_were_decimated](../../checks/finds/science/test_science_snr.py)
- [test_a_bright_burst_has_its_snr_after_channels_were_summed](../../checks/finds/science/test_science_snr.py)
- [test_a_burst_is_found_after_channels_were_summed](../../checks/finds/science/test_science_snr.py)
