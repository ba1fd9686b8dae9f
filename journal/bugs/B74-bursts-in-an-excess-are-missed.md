# B74: Bursts inside an excess of power, or faint beside bright ones, are missed

## Status

Open.

## Who found it

The checks of the burst search that followed the fix of [B61](B61-bursts-are-missed-after-a-restart.md).

## How it showed, and its cause

A burst of `snr` 30 is missed 202 spectra after power has risen by a tenth. One of 16 is missed 60 spectra after one of 300, but found after one of 20.
The likely cause is that the trigger charges a sweep for the excess or the brighter hit that it crosses.

## Fix

B61's fix took misses among fresh injections from 391 to 227. See [the design](../candidates.md).

## Tests

- [test_remainders_bursts.py](../../checks/finds/remainders/test_remainders_bursts.py)
