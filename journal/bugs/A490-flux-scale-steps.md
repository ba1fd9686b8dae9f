# A490: Each calibration that left an antenna out changed the flux scale

## Who found it

An independent test of a night of observing at 572a65b0.

## How it showed

With receivers of 0.75 to 1.3 and `without = ["k0"]`, a source of 200 became 149, and then 114.

## The cause

The old median modulus was taken over all feeds, and the new one over those that were solved.

## Fix

The scale is the median ratio over the feeds that have both gains. See [the design](../a-true-night.md#anchors).

## Tests

`test_calibrations_without_an_antenna_keep_the_flux_scale_and_the_phases` in [test_calibration_scans.py](../../tests/night/test_calibration_scans.py). [The drawn nights](../../tests/night/test_drawn_nights.py) test the kind.

## Cost

A channel with no such feed keeps its gains.
