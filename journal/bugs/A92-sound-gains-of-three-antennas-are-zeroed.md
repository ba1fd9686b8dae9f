# A92: Without `integrate`, `solve_gains` zeroes sound gains of three antennas

## Status

Open. The fix that is suggested below is untried.

## Who found it

An independent test of the fixes of calibration.

## How it showed, and its cause

It is a regression. With three antennas, a second source of a quarter of the calibrator's power, and no `integrate`, 26% of the gains were 0.
None were with `integrate`, with one source, or in d8f0b98b. `calibrate` always passes `integrate`.

Without it, `_is_detected` takes all that one source does not explain for noise, and three antennas leave that estimate only one degree of freedom.

## Fix

Demand `integrate` where there are too few antennas to estimate the noise.

## Tests

- [test_a_weaker_source_leaves_three_antennas_their_gains](../../checks/finds/remainders/test_remainders_gains.py)
