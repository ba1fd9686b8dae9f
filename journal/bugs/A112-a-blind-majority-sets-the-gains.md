# A112: `calibrate` gave gains to antennas with only noise, if those were most of a large array

## Who found it

An independent test of the clients at 69461e10. It is at d8f0b98b too.

## How it showed, and its cause

Of 128 antennas, 44 saw a bright source. They got a median gain of 0.017, and 67% of the others' entries were not zero. That breaks P230.

[A72](A72-calibrate-gives-a-gain-of-10.md)'s test of an antenna took the noise of its baselines to be independent. But each correlates its noise with the same source, so their sum is far larger.
Blind antennas thus passed, and as the majority they were the usual ones, by which the others were judged and scaled.

## Fix

With 12 antennas or more, each is also compared with the beam of the others, whose power is known. That test is left out if the median antenna that passes it does so by less than twice, since sound antennas would then fail it too.

On 1,500 random arrays of 3 to 128 antennas, with 16 to 2,048 spectra, the blind antennas with a gain fell from 3,467 to 1,337 of 12,035. The sound ones with none went from 3,661 to 3,727 of 43,495. Many of those skies are too faint to tell the two apart.

## Tests

`test_a_blind_majority_of_a_large_array_gets_no_gain` in [test_calibration.py](../../tests/python/test_calibration.py)

## Cost

A few more sound antennas get 0 after a short integration.
