# B21: a member of etcd with an old disk voted at once, and an update that had returned was lost

This covers G11 too: a member that is started on an old disk can panic, and stays down.

**Status.** Fixed for members that are started as `deploy/` and the documents say. Nothing can stop a person from starting etcd bare.

**How it showed.** Found by the review of a789985, through the outside check.
One of three members was away while `set` returned. The other two were killed, and one came back with an old copy of its disk.
It elected a leader with the one that had been away, and the update was gone.

**Cause.** Only `retune up` compared a member's log with the others' before it started. Under a supervisor, etcd just started.

**Fix.** `retune etcd` (`local/src/etcd/guard.rs`) starts a member, and `deploy/systemd/retune-etcd.service` uses it. If the others have a majority, the member
always rejoins as a learner with no data. If not, the guards of all members exchange the ends of their logs, and the oldest waits, by the rule of `up`.
If a guard does not answer, the member waits for it, or for a person to create `trust-this-disk`.

**Tests.** `tests/control/test_old_etcd_disk.py`, and unit tests of the rule. The original started etcd bare, and made its copy while two members
were down. It now starts them with `retune etcd`, and copies the disk of a paused member, since a restart with another away now waits.
With bare etcd put in its place, the majority forms without the update's holder, and a member that is started on an old disk under a leader panics (G11).

**Cost.** Availability: a member that restarts while another is out of reach no longer restores the majority by itself. Every restart is a rejoin of some
seconds, in which the other two must stay up. Each member has one more port, without credentials, on which it tells how far its log goes.
As with `up`, only one disk may go back at a time. A member counts as a learner for a moment after its promotion, until its marker file is gone.

**What was tried and failed.** Nothing.

**Attacks.** One broke it: a `trust-this-disk` that had been made while the member ran came back with an old copy of the disk, and vouched for it. Only a file that appears
while the member waits counts now (`test_an_old_disk_cannot_vouch_for_itself`). A learner that a person vouched for would never have been promoted, and now is; that was found by reading.
In six rounds, one, two or all members were killed within 0.4 s of the start of a rejoin, twice with an old disk put back. Each time all voted again within 9 s, and the update was there.
The death of all members between a promotion and the removal of the marker is [B72](B72-old-disk-beside-a-promotion.md).
And a disk that is lost during another member's rejoin left etcd without a majority, which is now [C60](C60-a-lost-disk-during-a-rejoin.md).
A word that was given between two starts did not count. A voter that still had the marker of a learner, and was vouched for, voted again and lost the marker.
