# C128: `dump` hung on a block that was lost

## Who found it

An independent test of rare failures at c374c22e.

## How it showed, and its cause

It gave up only while `status` showed two nodes as down or silent. Nodes that had been forgotten or replaced were neither.

## Fix

It fails once `status` lists any of its samples as missing, or they have been given up. See [lost input](../lost-input.md).

## Tests

`test_status_and_dump_tell_of_it_and_one_command_lets_the_run_go_on` in [test_lost_input.py](../../tests/storage/test_lost_input.py)
