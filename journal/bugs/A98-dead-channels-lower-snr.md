# A98: Dead channels that are not masked lower `snr`

## Status

Open.

## Who found it

The checks of the burst search that followed the fix of [B61](B61-bursts-are-missed-after-a-restart.md).

## How it showed, and its cause

With half of the channels zero, a burst of 27.8 standard deviations had an `snr` of 18.5. The trigger counts the noise of every channel that is not masked.

## Fix

None was tried. With those channels masked, `snr` is right. See [the design](../candidates.md).

## Tests

- [test_remainders_bursts.py](../../checks/finds/remainders/test_remainders_bursts.py)
