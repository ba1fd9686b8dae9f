# C88: Members of etcd do not start beside a damaged one, or with their log on another disk

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of the guards, at d8f0b98b.

## How it showed, and its cause

### One damaged member keeps two sound ones from forming a majority

Hang. P193, P38, P40. A power cut, and one flipped bit in one member's log.

The damaged etcd exits at every start. Its guard still reports the whole log. A sound member that missed the last commit waits, as "the oldest", for a majority that cannot form.
`retune etcd` is restarted on all three. There was no leader after 40 s. It repeated 3 of 3.

Cause: `LogEnd::read` (local/src/etcd/wal.rs) does not check the records' checksums. `must_wait` (guard.rs) assumes that a member with a newer log can start.

Fix: count a log that fails its checksum as lost. Have a guard report that its etcd keeps exiting.

Test: `test_two_sound_members_form_a_majority_beside_a_damaged_one`.

### With `--wal-dir`, a member that restarts never comes back

Other broken promise. P193. Plain use of etcd's flag for a separate log disk, given after `--`.

The guard removes the member and adds a learner. etcd finds its old log, starts under the removed identity, and exits. It was still down after 30 s. It repeated 3 of 3.

Cause: `set_aside` (controller/src/store/etcd_members.rs), `LogEnd::read` and `start_learner` assume `member/wal`. By the code, all logs then read as empty, so old disks are not found out either (P46).

Fix: heed `--wal-dir` and `ETCD_WAL_DIR`, or refuse them.

Test: `test_a_member_with_its_log_on_another_disk_votes_again_after_a_restart`.

## Tests

- [test_a_member_with_its_log_on_another_disk_votes_again_after_a_restart](../../checks/finds/guards/test_guards_etcd_starts.py)
- [test_two_sound_members_form_a_majority_beside_a_damaged_one](../../checks/finds/guards/test_guards_etcd_starts.py)
