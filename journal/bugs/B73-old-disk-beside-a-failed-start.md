# B73: An old disk of etcd voted beside a member whose etcd had failed once

## Who found it

An independent test of the control plane, at f4709bd. No release had it.

## How it showed, and its cause

After a power cut, one member had an old disk, one had missed the last update and found its port taken, and the third was slow to start. The update was lost.
A fix of [C88](C88-members-of-etcd-do-not-start.md) in db74909f let the member with the oldest log start if another's etcd had failed. Nothing kept the failed one from starting again, so the two formed a majority.

## Fix

That exception is gone, with the files `exited` and `panicked`.

## Tests

[test_an_old_disk_does_not_vote_beside_a_member_whose_etcd_failed_once](../../tests/control/test_old_etcd_disk.py)

## Cost

C88 is open again: etcd can wait for a person if one member's database is damaged.
