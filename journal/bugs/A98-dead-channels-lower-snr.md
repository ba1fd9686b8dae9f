# A98: Dead channels that are not masked lower `snr`

## Status

Fixed by [the stage `bursts`](../one-stage-finds-bursts.md). Zeros are absent, and the noise is measured in each channel, so `snr` counts only live powers. The fixes below came before that, and left it so:

> Open.

## Who found it

The checks of the burst search that followed the fix of [B61](B61-bursts-are-missed-after-a-restart.md).

## How it showed, and its cause

With half of the channels zero, a burst of 27.8 standard deviations had an `snr` of 18.5. The trigger counts the noise of every channel that is not masked.

## Fix

The trigger sees only scores, so we tried to measure the noise from those, as the median over one beam's trials in one output. With half of the channels dead that gave 0.71 of the full noise, as it should.
But with none dead it fell to between 0.1 and 0.85 in one output of a hundred, and below zero after a fall in gain. The spread over the trials gave 0.69 to 0.89 with half dead, and down to 0.76 with none.
Either would overstate some healthy bursts, and a long average would make `snr` depend on where the trigger was restarted. So neither was built in.
What is left to try is an output of `whiten` that counts its live channels, which changes the program.

With those channels masked, `snr` is right. See [the design](../candidates.md).

## Tests

- [test_trigger_numbers.py](../../tests/clients/test_trigger_numbers.py)
