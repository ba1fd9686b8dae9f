# A570: `calibrate` gave too large a gain to an antenna that had lost samples

## Who found it

An independent test of a night of observing at 572a65b0 named it as a lead, by reading.

## How it showed

An antenna whose samples were zeros for 40% of the measurement got a gain that was too large by about 1/0.6, with no word.

## The cause

The guest sums the zeros too, and the solver took every baseline to have `integrate` spectra.

## Fix

The guest correlates one more channel, which is 1 unless the antenna's spectrum is all zeros. The sums are scaled by those counts. With too few, `calibrate` raises `ValueError`.
Reading the run's flags was rejected, since many runs have none.

## Tests

`test_an_antenna_that_lost_samples_gets_its_true_gain_or_the_calibration_is_refused` in [test_calibration.py](../../tests/python/test_calibration.py).

## Cost

The guest has three more passes over the spectra that it sums.
