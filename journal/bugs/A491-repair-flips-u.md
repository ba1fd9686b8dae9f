# A491: The repair of the first antenna flipped Stokes U

## Who found it

An independent test of a night of observing at 572a65b0.

## How it showed

k0 got 0 in one calibration and worked in the next. The product xy went from +200 to −196.

## The cause

The reference was chosen by the new solution alone, and the angle of its old gain of 0 was taken as its phase. A reference that had drifted did the same harm, and also turned the array away from antennas that were left out.

## Fix

Only a feed with both gains gives a phase, and the reference is one whose change most others share. See [the design](../a-true-night.md#anchors).

## Tests

`test_the_repair_of_the_first_antenna_keeps_the_phase_between_the_polarisations` in [test_calibration_scans.py](../../tests/night/test_calibration_scans.py). [The drawn nights](../../tests/night/test_drawn_nights.py) test the kind.

## Cost

The reference can differ from one calibration to the next.
