# C455: Input whose last copy was on a hung disk was never missing

## Who found it

An independent test of the input path at 572a65b0.

## How it showed

One holder died and the other's disk hung. `--give-up-after 2` had not acted after 45 s, and it took two `give-up`s.

## The cause

The node showed every block in its index. A read that hangs never fails, so none left the index.

## The fix

While its disk has failed and cannot be read, a node shows only the blocks that it has in memory. Its snapshots and tables do not count.

## Tests

`test_input_whose_last_copy_is_on_a_hung_disk_is_given_up` in [test_giving_up.py](../../tests/storage/test_giving_up.py).

## Cost

None.
