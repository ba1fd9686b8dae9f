# C78: A drain with too little room stops the stream, whether or not it returns

## Who found it

An independent test of the operator's tools, at d8f0b98b.

## How it showed, and its cause

A drain checked only that two nodes were left. So it could leave disks too small for the program, or fill them and never return.

## Fix

A drain is refused unless the nodes that stay can carry the program and hold the backlog on two hosts. If their disks are full for 8 s while blocks remain to be copied, the controller undoes it, even if the command has been killed.

## Tests

[test_room_by_host.py](../../tests/storage/test_room_by_host.py), and `a_drain_is_undone_once_the_other_disks_have_long_been_full`.

## Cost

Such a drain must be repeated once there is room.
