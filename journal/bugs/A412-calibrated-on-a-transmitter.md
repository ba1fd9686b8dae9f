# A412: A channel was calibrated on a steady transmitter

## Who found it

The manual of 572a65b0 listed it as a limit.

## How it showed

The gains of such a channel pointed the array at the transmitter, with no word.

## The cause

Each channel was solved alone, and there a transmitter is just a brighter source.

## Fix

A channel that is brighter than the band keeps its gains unless the new ones continue those of its neighbours. See [the design](../a-true-night.md#transmitters), which also has the case that no solver can tell.

## Tests

`test_a_channel_with_a_steady_transmitter_keeps_its_gains_and_is_named` in [test_calibration.py](../../tests/python/test_calibration.py). [The drawn nights](../../tests/night/test_drawn_nights.py) test the kind.

## Cost

A calibrator's own line keeps its old gains if the receivers' phases are not smooth.
