# A633: After a fill, Python's `Cluster.feed` shifted its input for good

## Who found it

An independent test of the clients and connectors at 8602a251.

## How it showed, and its cause

A script fed two inputs in turn, and was held up between them for longer than `fill_after`. One input was 4,096 tokens late from then on.

`feed` sent from the live position, and showed no position.

## Fix

`source_to_append` places the array by the rule for files, and `feed` warns of what the zeros cover. The end of an array that lies among the zeros goes into the slice's record, in the form that a file's has. So several arrays can cross one fill.

To raise an error instead would have ended each unattended script at its first fill, where the command goes on.

## Tests

`test_zeros_move_no_sample_of_an_array` in [test_python_feed.py](../../tests/clients/test_python_feed.py)

## Cost

A script that skipped the zeros itself must use `source`. One more commit for an array that meets zeros.
