# A92: Without `integrate`, `solve_gains` zeroes sound gains of three antennas

## Who found it

An independent test of the fixes of calibration.

## How it showed, and its cause

It is a regression. With three antennas, a second source of a quarter of the calibrator's power, and no `integrate`, 26% of the gains were 0.
None were with `integrate`, with one source, or in d8f0b98b. `calibrate` always passes `integrate`.

Without it, `_is_detected` took all that one source does not explain for noise, and three antennas leave that estimate only one degree of freedom.

## Fix

With under 12 antennas and no `integrate`, the noise is bounded by the scatter of the powers between channels, or by that of 256 spectra if that is more. If even that would take a gain away, `solve_gains` asks for `integrate`.
The estimate is also widened for its few degrees of freedom. Without that, 18 of 200 channels of pure noise got gains with three antennas, and with it none did.

An independent test found two faults in the first fix. Its bound was always that of 256 spectra, so the noise of 16 got gains in 35 of 80 tries. And one channel with power in only 5 of 64 antennas had the whole call refused.

The first test of the solver also showed that 200 rounds of power iteration left three antennas up to 30% off, and four 9%, with exact visibilities. Gauss-Newton steps now finish the work.

## Tests

[test_calibration.py](../../tests/python/test_calibration.py)

## Cost

A faint source with few antennas needs `integrate`. So does a second source, if the channels are few or the band is jagged.
