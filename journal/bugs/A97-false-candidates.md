# A97: The trigger gives false or misplaced candidates

## Status

Fixed by [the stage `bursts`](../one-stage-finds-bursts.md). Dropouts and pulses are fitted away, and widths are fitted up to 128 spectra. The fixes below came before that, and left it so:

> Open for one or two beams, and for wide bursts in an excess, which can be misplaced. A burst of 100 spectra can give two candidates, as 1 of 8 did.

## Who found it

The checks of the burst search that followed the fix of [B61](B61-bursts-are-missed-after-a-restart.md).

## How it showed, and its cause

In pure noise, the top 16 of 256 channels were zero four times, and the trigger printed one candidate. With 2, 4, 8, 32, 64 or 128 such channels it printed none. 
After the dropout, `whiten` clips those channels. A sweep takes all of that excess, but was charged only by the time for which it crosses it.

## Fix

With three beams or more, a hit in an excess is now charged at least what most beams score in its own trial and output. On 630 injections, to charge only that took misses from 121 to 114, but false alarms from 5 to 94.
On 543 fresh ones (seeds 400 and 401), this and [B74](B74-bursts-in-an-excess-are-missed.md)'s fix left the false or misplaced candidates at 6, all near total outages.

B61's fix took false or misplaced candidates among fresh injections from 25 to 7. No test shows a misplaced one. See [the design](../candidates.md).

## Tests

- [test_trigger_numbers.py](../../tests/clients/test_trigger_numbers.py)
- [test_trigger_numbers.py](../../tests/clients/test_trigger_numbers.py)
