# C85: With slices of channels, a deaf gateway was never taken over

## Who found it

An independent test of the gateway at d8f0b98b.

## How it showed, and its cause

The controller noted when any active gateway had last heard an antenna, so those of other channels hid the deaf one.

## Fix

It notes that apart for slices that share antennas.

## Tests

[test_standbys_of_slices.py](../../tests/gateway/test_standbys_of_slices.py)

## Cost

None is known. Speed was not measured.
