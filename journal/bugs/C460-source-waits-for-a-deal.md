# C460: After a give-up, a source hung while the source of another slice was away

## Who found it

An independent test of the input path at 572a65b0.

## How it showed

A script fed two slices in turn. After a `give-up`, the first feed hung at the end of the frames that were given up.

## The cause

Giving up took frames that were only dealt. The source sent none of those, so the dealer, which keeps just ahead of what nodes receive, never dealt the next.

## The fix

Frames are no longer given up for having been dealt ([A262](A262-given-up-frames-lengthen-a-stream.md)), which ended this case. And a frame that follows one which is given up goes by the ring if it has not been dealt.

## Tests

`test_slices_are_fed_in_turn_after_a_give_up` in [test_giving_up.py](../../tests/storage/test_giving_up.py).

## Cost

None.
