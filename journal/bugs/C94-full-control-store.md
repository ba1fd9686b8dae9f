# C94: A full disk ended a controller with the embedded store

## Who found it

An independent test of the operator's tools at 213cd142. It is also the likely cause of one failure of `test_privileged_a_local_cluster_outlives_a_full_disk` on an overloaded machine, whose logs were not kept.

## How it showed, and its cause

A commit that needed a new page failed, and the controller exited. `retune up` does not start it again.

## Fix

The commit waits, and all records are written again once there is room.

## Tests

[test_full_store.py](../../tests/control/test_full_store.py)

## Cost

Requests wait while the disk is full.
