# B74: Bursts inside an excess of power, or faint beside bright ones, are missed

## Status

Fixed by [the stage `bursts`](../one-stage-finds-bursts.md). A step or a pulse is fitted away before the next excess is judged, so it hides no burst. The fixes below came before that, and left it so:

> Open for bursts in an excess, and for those of the widest boxcar beside a bright one. A brief pulse is an excess too: it hid 5 of 8 wide bursts of `snr` 20 that all beams saw.

## Who found it

The checks of the burst search that followed the fix of [B61](B61-bursts-are-missed-after-a-restart.md).

## How it showed, and its cause

A burst of `snr` 30 is missed 202 spectra after power has risen by a tenth. One of 16 is missed 60 spectra after one of 300, but found after one of 20.

- In the excess, the widest boxcar scores about 74 everywhere, and beats the burst's own. `boxcar` keeps only the best, so the scores hold 79 at spectrum 2,277, and nothing of the burst's time of 2,250.
- Beside the bright burst, the faint one was charged for the wrong trials that cross both.

## Fix

A narrow hit is no longer charged for a hit that has its power from a burst which the first does not touch. To spare wide hits too gave a false candidate after a dropout.
On 543 fresh injections (seeds 400 and 401), misses fell from 105 to 102, and false alarms stayed at 6.

Two fixes for the excess failed, on 630 injections with 121 misses and 5 false alarms. To charge only what other beams score gave 114 and 94, and this burst at the wrong time. To do so for narrow hits alone gave 121 and 58.
What is left to try is a stage that takes the excess out before `boxcar`, which changes the program.

B61's fix took misses among fresh injections from 391 to 227. See [the design](../candidates.md).

## Tests

- [test_trigger_numbers.py](../../tests/clients/test_trigger_numbers.py)
- [test_trigger_numbers.py](../../tests/clients/test_trigger_numbers.py)
