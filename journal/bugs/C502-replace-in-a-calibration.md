# C502: A `replace` during a calibration hung the night

## Who found it

An independent test of a night of observing at 572a65b0.

## How it showed

The scheduler logged `cannot calibrate yet`, and never ended.

## The cause

It tried for ever to set a table that no stage used.

## Fix

Once the horizon has reached the program's end, a refusal is final. The gains are saved, and the scan is not calibrated.

## Tests

`test_a_replacement_during_a_calibration_ends_the_night` in [test_accepted_scans.py](../../tests/night/test_accepted_scans.py).

## Cost

None.
