# F505: A calibrator whose files were moved was called not calibrated

## Who found it

An independent test of a night of observing at 572a65b0.

## How it showed

The night ended with status 3, though the gains had been set.

## The cause

The last lines read `calibration.json`.

## Fix

The outcome is kept in `progress.json`.

## Tests

`test_a_calibrator_whose_files_were_moved_counts_as_calibrated` in [test_accepted_scans.py](../../tests/night/test_accepted_scans.py).

## Cost

A field in `progress.json`.
