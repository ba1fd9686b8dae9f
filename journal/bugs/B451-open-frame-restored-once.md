# B451: A source restored its open frame only once

## Who found it

An independent test of the input path at 572a65b0.

## How it showed

The two holders of a flushed start were replaced twice. The second time the frame was given up, although the source had it.

## The cause

The source sent it again only when the list of suspects changed, and that had both names already.

## The fix

It does so whenever a node has gone down or restarted.

## Tests

`test_a_source_restores_its_open_frame_as_often_as_it_is_lost` in [test_giving_up.py](../../tests/storage/test_giving_up.py).

## Cost

One short block for each such source when a node fails.
