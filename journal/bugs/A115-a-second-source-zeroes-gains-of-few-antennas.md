# A115: With few antennas and a very bright source, a second source takes sound gains away

## Status

It is fixed, by [a solver that uses the whole band, and refuses what it cannot tell](../knowing-the-gains.md). The fix below was that of c374c22e, which failed if the second source reached all the other antennas in nearly one phase.

## Who found it

An independent test of calibration at f169b3db. It is a regression: d8f0b98b does not have it, and 69461e10 does.

## How it showed, and its cause

Four equal antennas saw a source of 20 times the amplitude of their noise, and a second with 9% of its power. `calibrate` set 8 of 256 gains to 0, in 3 runs of 3. That breaks P230.
None was 0 without the second source. The solver of d8f0b98b gave all 256 a modulus of 0.96 to 1.14, and a phase within 7 degrees.

`_source_voltages` takes all that one source does not explain for an antenna's own noise. With few antennas the fit gives some of them nearly all of their power, so their strength reaches 100 while another's is 1.6. That one is then under a fifth of the median.

With `solve_gains` on 64 random channels, it showed with 3 to 5 antennas and a source of 5 or 20 times the noise, in up to 30% of the channels. At most 1% of the gains were 0 with 6 antennas or more, or with a source of twice the noise.

## The earlier fix

An antenna's own noise is at most the power that the others cannot predict. With up to five antennas, one that the rule of a fifth would leave out keeps its gain if that is under half of what the fit left it,
and if by that measure it has a fifth of the best antenna's strength. The half is lowered for what few spectra predict by chance. No gain is taken away by this, and the refusals are the same.

These counts are of 3,000 random arrays of four channels, each solved with `integrate` and without, on a seed that was not used to choose the fix. They have 3 to 11 antennas, 16 to 65,536 spectra and a source of 3 to 30 times the noise.
Two thirds have a second source of 0.1 to 0.7 times that. A refusal counts as zeros.

| | at d8f0b98b | before the fix | now |
|---|---|---|---|
| sound antennas with no gain, of 33,880 with `integrate` and 256 spectra or more | 0 | 541 | 314 |
| weak antennas with none, of 4,456 | 0 | 684 | 670 |
| blind antennas with a gain, of 15,704 | 8,890 | 19 | 19 |
| antennas with a tenth of the strength and a gain, of 4,032 | 4,016 | 1,516 | 1,516 |
| mean loss of the beam's power against equal gains, in the 316 channels that changed | 6% | 43% | 7% |

No channel's loss rose by more than 1%. With sources from 0.2 times the noise, on another seed, nothing got worse either.
An independent test found a cost outside those cases. Two antennas that share interference stronger than the source now keep their gains, and the beam got over 10% worse in 64 of 381 such cases. Beside a second source, 87 of 368 blind antennas had a gain, where 80 had.

## What that left open

If the second source reaches all but one of the antennas in the same phase, the visibilities are exactly those of one source and one noisy antenna. A single channel cannot tell the two apart, and a noisy antenna must get 0.
Neighbouring channels could, which was not tried. With 6 to 11 antennas, a second source with half of the first's power still takes a few gains away.

## What was tried and failed

- With no allowance for few spectra, antennas that were off target got gains from 16 spectra of one source.
- For up to 11 antennas, the fix made 13 of 48,000 channels worse, all with 6 or more and a second source of 0.7.
- Against the median strength in place of the best, up to 2 more of 2,900 antennas that were off target got a gain.
- A quarter in place of the half did not mend the case that first showed the bug.

## Tests

[test_calibrating_few_antennas.py](../../tests/python/test_calibrating_few_antennas.py) is the first case.
[test_calibration.py](../../tests/python/test_calibration.py) has `test_a_second_source_is_not_taken_for_the_noise_of_one_of_a_few_antennas`, `test_a_second_source_whose_phase_turns_across_the_band_takes_no_gain_away` and `test_a_second_source_that_is_just_like_a_noisy_antenna_is_refused`.
