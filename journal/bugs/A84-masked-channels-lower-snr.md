# A84: Masked channels lower `snr`, so bursts are missed

## Status

Open. The fix that is suggested below is untried.

## Who found it

The fix of [A71](A71-snr-is-wrong-after-several-stages.md) left it, and a later test showed it on real processes.

## How it showed, and its cause

It breaks P232, in plain use. Every other one of 256 channels was masked, and the threshold was 8.

| mask | a matched filter's `snr` | the trigger's |
|---|---|---|
| none | 11.6 | 11.2 |
| none | 30.7 | 28.4 |
| half | 11.4 | no candidate |
| half | 30.4 | 19.3 |

A masked channel gives zeros, but the trigger counts it as noise.

## Fix

Count only the channels that are not masked. The mask is a live table, so the trigger needs the version that held in each block.

## Tests

- [test_a_burst_has_its_snr_with_half_of_the_channels_masked](../../checks/finds/remainders/test_remainders_bursts.py)
