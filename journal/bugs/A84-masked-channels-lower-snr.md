# A84: Masked channels lower `snr`, so bursts are missed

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

A masked channel gives zeros, but the trigger counted it as noise.

## Fix

The trigger fetches each version of the mask from the nodes, which keep it for as long as the scores are unconfirmed. It counts the terms of each sweep that were not masked.
Stages between `whiten` and `dedisperse` are fired on the mask itself, to learn what is left of each channel. If they cannot be, the trigger asks for `--noise`.

## Tests

[test_trigger_numbers.py](../../tests/clients/test_trigger_numbers.py)

## Cost

The trigger judges scores only once it has heard that the masks are final there. So one that is cut off from the controllers, while the nodes are not, may wait when the lead has passed.
