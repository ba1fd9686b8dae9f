# B88: A lone wide burst was charged as its own excess, and missed

## Who found it

An independent test of the clients at 69461e10. Release d8f0b98b has it too.

## How it showed, and its cause

It breaks P232. In clean noise, the trigger missed 43 of 110 wide bursts with one beam, and 32 if all of four beams saw them. Each raised trial 0 to 4 standard deviations, and was charged all of that.

## Fix

If a burst on a hit's sweep explains every excess near it, the excess is subtracted in quadrature. All of those bursts are now found. See [the numbers, and a version that failed](../candidates.md#bursts-that-raise-trial-0).

## Tests

[test_trigger_numbers.py](../../tests/clients/test_trigger_numbers.py)

## Cost

False alarms stayed at 65 on 13,306 fresh injections. On as many that served for development, two new ones are known beside the 88 from before. Speed was not measured. A faint burst whose sweep is not much longer than its width is still missed, as in [A83](A83-a-brief-return-with-few-beams.md).
