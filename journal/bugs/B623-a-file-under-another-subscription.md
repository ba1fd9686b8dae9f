# B623: `read` that continued a file under another subscription threw that one's output away

## Who found it

An independent test of the clients and connectors at 8602a251.

## How it showed, and its cause

A `read --subscription archive` was killed, and repeated without the flag. The reader of `default` lost 10,240 tokens, in silence.

To go on with a file confirms all that it has, and the provenance did not name the subscription.

## Fix

The provenance names it. Another is refused, unless it is new or has confirmed as much. To refuse every other name would have stranded a file whose subscription was removed.
A follower of the tables' history has no such mistake, since its folder names its subscription.

## Tests

`test_a_file_that_goes_on_under_another_subscription_confirms_nothing_that_is_held_for_that` in [test_files_that_continue.py](../../tests/formats/test_files_that_continue.py)

## Cost

None. A file that an earlier release began takes the first subscription that continues it, since nothing shows its own.
