# B45: The rule of two hosts is waived for a full link or unequal hosts, so one lost machine loses acknowledged input

## Who found it

An independent test of storage, and one of clients' records, at d8f0b98b.

## How it showed, and its cause

A plain `feed` filled its machine's link, and that machine was then lost: 64 of 96 MiB could never be read. With hosts of 6, 1 and 1 nodes, the loss of the largest cost over a third of a backlog.
The controller waived the rule for any block that had waited 1.5 s for another host, and the limit of ingress counted nodes.
Tables and snapshots could rest on one host with no waiver at all, and a second host of one node never counted.

## Fix

The rule is waived only while no other host is in service. It covers tables and snapshots, and room is counted by host. See [the design](../two-hosts.md).

## Tests

[test_room_by_host.py](../../tests/storage/test_room_by_host.py), the last test of [test_lost_host.py](../../tests/storage/test_lost_host.py), and [an invariant of the simulator](../../crates/sim/src/faults/lost_host.rs).

## Cost

A slow, full or silent second host holds input up. Unequal hosts hold less backlog. Speed was not measured.
