# B72: An old disk of etcd helped to outvote a member that had just been promoted

## Who found it

[B21](B21-old-etcd-disk.md) foresaw it.

## How it showed, and its cause

A member is promoted, and takes a commit together with one other. All die before its guard removes the file `rejoining`, and the other holder returns with an old disk.
The guards took the member for a learner, so both others started, and an update that had returned was gone. The test stages that moment by creating the file.

## Fix

If a rejoining member's log is newer than every voter's, the voter with the oldest log waits too, and the guards say what to do. `retune up` had the same fault, and now refuses in that case.

## Tests

[test_an_old_disk_does_not_help_to_outvote_a_member_that_was_just_promoted](../../tests/control/test_old_etcd_disk.py), [test_unfinished_rejoin.py](../../tests/control/test_unfinished_rejoin.py)

## Cost

etcd waits for a person in that case, since the guards cannot tell from the ends of the logs whether the promotion took place.
It also does if a power cut finds a true learner with an entry that neither voter has synced.
