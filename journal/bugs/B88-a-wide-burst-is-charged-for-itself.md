# B88: A lone wide burst is charged for its own trial 0, and can be missed

## Status

Fixed by [the stage `bursts`](../one-stage-finds-bursts.md). A burst is compared with the undispersed pulse that fits best, and is not charged for it. One that is nearly such a pulse stays its twin. The fixes below came before that, and left it so:

> Open for faint bursts whose sweep is at most a few times their width, with one beam or if most beams see them.
> Such a burst differs little from an undispersed pulse, which must give no candidate: see [A83](A83-a-brief-return-with-few-beams.md).

## Who found it

An independent test of the clients at 69461e10. Release d8f0b98b has it too.

## How it showed, and its cause

It breaks P232. In clean noise, the trigger missed 43 of 110 wide bursts with one beam, and 32 if all of four beams saw them. Each raised trial 0 to 4 standard deviations, and was charged all of that.

## Fix

If a burst on a hit's sweep explains every excess near it, the excess is subtracted in quadrature. All of those 110 are now found.
Among 1,440 harder ones in clean noise, misses fell from 398 to 182. See [the numbers, and a version that failed](../candidates.md#bursts-that-raise-trial-0).

## Tests

- [test_trigger_numbers.py](../../tests/clients/test_trigger_numbers.py)
- [test_trigger_numbers.py](../../tests/clients/test_trigger_numbers.py) shows what is open.

## Cost

False alarms stayed at 65 on 13,306 fresh injections. On as many that served for development, two new ones are known beside the 88 from before. Speed was not measured.

A wide burst that is now found accounts for a weaker one whose sweep touches its own, as any burst does. Of 5,400 bursts in close pairs, 460 were gained and 20 lost.
