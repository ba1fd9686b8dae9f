# B417: Blocks were given up that a running node could read

## Who found it

It was seen once at 572a65b0, and then staged by an independent test of the input path.

## How it showed

One node was dead. Another was down for its disk, and was handing its blocks over. A source restarted under `--give-up-after`, and about 25 frames that this node could read were given up.

## The cause

Ending the wait of the source wrote off every node that was down. Surveys then left them out.

## The fix

A node that is down is asked for as long as it answers, and sources go on waiting for one that answers and can read.

## Tests

`test_what_a_node_with_a_full_disk_can_read_is_not_given_up` in [test_giving_up.py](../../tests/storage/test_giving_up.py).

## Cost

None.
