# B419: `give-up` dropped the samples of frames that had only been dealt

## Who found it

An independent test of the input path at 572a65b0.

## How it showed

Two feeds had ended in order, one a frame further than the other, and two nodes then died. The next feed had 3 to 7 frames acknowledged and dropped.

## The cause

What may have been acknowledged was guessed from the deals.

## The fix

[Unproven ends](../unproven-ends.md) deleted the guess.

## Tests

The test of [C460](C460-source-waits-for-a-deal.md) in [test_giving_up.py](../../tests/storage/test_giving_up.py) stages the same, and demands every token.

## Cost

None.
