# C458: No source opened after rotten blocks were given up

## Who found it

An independent test of the input path at 572a65b0.

## How it showed

Both copies of a block were damaged and given up. With `--keep`, the next source started again for ever.

## The cause

The nodes still listed their copies, so the scan found the frame and could not fetch it.

## The fix

Nothing stands of a block that has been given up. Nodes free it, and scans leave it out.

## Tests

`test_a_source_opens_once_a_rotten_block_has_been_given_up` in [test_giving_up.py](../../tests/storage/test_giving_up.py).

## Cost

None.
