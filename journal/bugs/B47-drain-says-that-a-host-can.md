# B47: `drain` says that a host can be turned off while blocks have both other copies on one host

## Who found it

An independent test of the operator's tools, at d8f0b98b.

## How it showed, and its cause

The hosts that stayed were unequal, and the smaller filled up. The larger then got a waiver, so blocks with both copies on it counted as repaired. Tables and snapshots were counted by node.

## Fix

There is [no such waiver](../two-hosts.md) any more, and tables and snapshots must be on two of the hosts that stay. A drain for which those have no room is refused.

## Tests

[test_room_by_host.py](../../tests/storage/test_room_by_host.py), and `a_drain_waits_until_the_snapshot_is_on_two_of_the_hosts_that_stay`.

## Cost

Some drains that used to return are refused.
