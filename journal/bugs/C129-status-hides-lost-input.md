# C129: `status` hid lost input

## Who found it

An independent test of rare failures at c374c22e.

## How it showed, and its cause

Once both holders had been replaced, their doubts ended. Single copies are counted by their holders, so a block with none was in no count.

## Fix

The leader surveys the nodes for as long as the view lists suspects. See [lost input](../lost-input.md).

## Tests

`test_status_and_dump_tell_of_it_and_one_command_lets_the_run_go_on` in [test_lost_input.py](../../tests/storage/test_lost_input.py)
