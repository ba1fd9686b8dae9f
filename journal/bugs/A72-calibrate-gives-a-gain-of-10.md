# A72: `calibrate` gave a gain of 10 to an antenna that was off target

## Who found it

An independent test of the burst search and calibration, at d8f0b98b.

## How it showed, and its cause

One of twelve antennas saw a tenth of a bright source's voltage. The solver compared the source with each antenna's whole power. That ratio cannot pass 1, so all antennas looked alike.
Nothing was compared with the noise of the visibilities, so channels of noise got random gains.

## Fix

The source is compared with the rest of the power. A channel, and each antenna in it, must also stand out from what noise alone would give.

## Tests

[test_calibration.py](../../tests/python/test_calibration.py)

## Cost

An antenna whose gain would be uncertain by over about 30% gets 0, so a faint source needs a longer `integrate`.
