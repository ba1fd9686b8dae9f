# A112: `calibrate` gave gains to antennas with only noise, if those were most of a large array

## Status

It is fixed, by [one test with a known rate of error](../knowing-the-gains.md). The fix below was that of c374c22e, which failed if the source stood out less than about ten times from the noise of an antenna's summed spectra.

## Who found it

An independent test of the clients at 69461e10. It is at d8f0b98b too.

## How it showed, and its cause

Of 128 antennas, 44 saw a bright source. They got a median gain of 0.017, and 67% of the others' entries were not zero. That breaks P230.

[A72](A72-calibrate-gives-a-gain-of-10.md)'s test of an antenna took the noise of its baselines to be independent. But each correlates its noise with the same source, so their sum is far larger.
Blind antennas thus passed, and as the majority they were the usual ones, by which the others were judged and scaled.

## The earlier fix

With 12 antennas or more, each is also compared with the beam of the others, whose power is known. Those that fail have no say in what strength is usual, so they get 0 by the rule of a fifth.
That test is left out if the median antenna that passes it does so by less than twice, since sound antennas would then fail it too.
The first fix gave 0 to all that failed, which caused [A113](A113-weak-antennas-were-taken-for-blind.md).

These counts are of 1,500 random arrays, on a seed that was not used to choose the fix. They have 12 to 256 antennas, 64 to 4,096 spectra, and a source of 0.1 to 5 times the noise.
None, 25% or 65% of the antennas are blind. In half of the arrays a quarter have 0.4 of the others' strength, and a third have a second source. Each cell has the count with `integrate`, and then without.

| | at 69461e10 | first fix | now |
|---|---|---|---|
| blind antennas with a gain, of 36,626 | 9,974; 8,949 | 2,176; 1,690 | 2,371; 2,340 |
| weak antennas with none, of 11,577 | 1,799; 1,762 | 2,262; 2,268 | 1,801; 1,766 |
| other sound antennas with none, of 76,373 | 5,169; 4,948 | 5,173; 4,953 | 5,172; 4,948 |
| arrays whose antennas of full strength have a median gain under 0.5 | 96; 102 | 10; 5 | 10; 10 |

Many of those skies are too faint to tell blind antennas from weak ones. Half of the last 20 cases have 12 or 16 antennas, and in those with a bright source the gain is that which a weak median antenna gives.
The others have 64 spectra, and a source of 4 to 8 times the noise of their sum. There a blind majority still sets the scale.
To keep the test even for faint sources made the last row 6; 10. But 20 sound antennas, in place of 5, then lost a gain that they had at 69461e10, so it was not taken.
Nothing else was tried. With 64 spectra, 90 sound antennas of 256 and a source of 0.8 times the noise, their median gain is under 0.3 on 9 seeds of 10.

## Tests

[test_calibration.py](../../tests/python/test_calibration.py) has `test_a_blind_majority_of_a_large_array_gets_no_gain` for bright sources, and `test_a_blind_majority_does_not_set_the_scale_with_few_spectra` for faint ones.

## Cost

Of 87,950 sound antennas, 5 lost a gain that they had at 69461e10.
