# A496: Outages in turn made a calibration set half of the gains to 0

## Who found it

An independent test of a night of observing at 572a65b0.

## How it showed

Each half of the array was silent for 56% of the time, one after the other. One half got 0 in every channel.

## The cause

Each feed was compared with the best feed, and not with the scan. A baseline with no spectra was fitted as a measured 0.

## Fix

A feed needs half of the spectra of whole integrations, and a quarter in common with each other feed. The noise is that of the shortest baseline count.

## Tests

`test_outages_in_turn_take_no_gain_away` in [test_calibration_scans.py](../../tests/night/test_calibration_scans.py).

## Cost

After an outage, significances are up to twice too low.
