# C88: Members of etcd do not start beside a damaged one, or with their log on another disk

## Status

Open only if the member whose etcd cannot start has an entry that both others lack, or if it gave way while it was behind and the oldest cannot vote either. Nothing is lost.

## Who found it

An independent test of the guards, at d8f0b98b.

## How it showed, and its cause

### One damaged member keeps two sound ones from forming a majority

Hang. P193, P38, P40. A power cut, and one flipped bit in one member's log.

The damaged etcd exits at every start. Its guard still reports the whole log. A sound member that missed the last commit waits, as "the oldest", for a majority that cannot form.
`retune etcd` is restarted on all three. There was no leader after 40 s. It repeated 3 of 3.

Cause: `LogEnd::read` (local/src/etcd/wal.rs) does not check the records' checksums. `must_wait` (guard.rs) assumes that a member with a newer log can start.

### With `--wal-dir`, a member that restarts never comes back

Other broken promise. P193. Plain use of etcd's flag for a separate log disk, given after `--`.

The guard removes the member and adds a learner. etcd finds its old log, starts under the removed identity, and exits. It was still down after 30 s. It repeated 3 of 3.

Cause: `set_aside` (controller/src/store/etcd_members.rs), `LogEnd::read` and `start_learner` assume `member/wal`. By the code, all logs then read as empty, so old disks are not found out either (P46).

## Fix

A log that fails its checksum counts as a lost disk, unless etcd would take the record for a torn write. `--wal-dir` and `ETCD_WAL_DIR` are refused.

A member whose etcd has failed three times while the oldest waited for it gives up its vote, and later rejoins. It does so only if the third member runs, with a log at least as new as its own.
No majority can then form without the third, so no commit is lost even if the oldest disk has gone back.

At first it never took its vote back. An independent test at 9fe87465 took its port for 12 s while the oldest could not vote, and two sound members formed no majority.
It now keeps starting etcd if no log is newer than its own, since any majority that includes it then has every commit.

## What is left, and what was tried

An independent test at 4987c335 showed the same hang with a damaged database. [operations.md](../../docs/operations.md#members-of-etcd) has the way out.

In db74909f a guard told the others if its etcd had failed, and they started without it. That lost a commit ([B73](B73-old-disk-beside-a-failed-start.md)), and was undone.
If the failed member's log is the newest, its last entry may be a commit whose other holder has gone back to an old disk. The logs look the same as after a write that the power cut short, so that case still takes a person's word.

The marked test is the case `cut_within_a_write` of `test_two_members_form_a_majority_after_a_power_cut_that_damaged_the_database_of_the_third`.

A member that gave way with a shorter log than the third's cannot just take its vote back: with the oldest, which may be running, it could outvote the third. It says so, and names the way out.
This hang came with the fix, and takes a power cut and faults of two members. Not giving way with a shorter log would bring back a hang that takes only one. Having the oldest stop again first was not tried.
The marked test is the second case of `test_a_member_that_gave_way_for_a_passing_cause_votes_if_the_oldest_cannot`.

## Tests

[test_etcd_members.py](../../tests/control/test_etcd_members.py), [guard.rs](../../crates/local/src/etcd/guard.rs), [wal.rs](../../crates/local/src/etcd/wal.rs), [etcd_ports.rs](../../crates/cli/src/etcd_ports.rs)

## Cost

A member whose etcd fails is reported 0.3 to 3 s later, and more if another guard hangs. The log must be in the data folder. As with a lost disk, a commit is lost if its only other holder was put back from an old copy. Speed was not measured.
