# A113: `solve_gains` gave no gain to weak but sound antennas

## Who found it

An independent test of the first fix of [A112](A112-a-blind-majority-sets-the-gains.md), f999e307, which caused it. No release has it.

## How it showed, and its cause

A quarter of a large array had 0.4 of the others' strength. With a second source and no `integrate`, 95 to 98% of their entries got 0, where none had at 69461e10. That breaks P230.
It also showed with `integrate` and a faint source.

An antenna got 0 if it was not shown to be like the beam of the others. But a weak antenna can fail that test too, above all if a second source is counted as noise.

## Fix

An antenna that fails the test is only left out of the median by which all are judged. It keeps its gain if it has a fifth of that strength.

Each row is the mean number of 32 weak antennas, among 128, that got 0 in 200 random skies of 4,096 spectra.

| sky | at 69461e10 | with the bug | now |
|---|---|---|---|
| a source of 0.5 times the noise, a second of 0.7 times that, no `integrate` | 0 | 29.7 | 0 |
| a source of 0.15 times the noise, with `integrate` | 0.9 | 19.7 | 0.9 |

## Tests

`test_weak_antennas_of_a_large_array_are_not_taken_for_blind_ones` in [test_calibration.py](../../tests/python/test_calibration.py).
Its faint case allows 8 zeros, since noise hides that source from a weak antenna now and then. Over 300 other seeds the fix gave at most 6, as did 69461e10, and the bug at least 10.

## Cost

More blind antennas keep a gain in faint skies than with the first fix. [A112](A112-a-blind-majority-sets-the-gains.md) has the counts.
