# B48: The loss of the controller's folder leaves all acknowledged input unreadable, with the defaults of `up`

## Who found it

An independent test of clients' records, at d8f0b98b. Another, at 213cd142, saw a controller go on committing after its folder was deleted.

## How it showed, and its cause

With `controller0` empty, or one `feed` old, the nodes held all 40,960 acknowledged tokens and refused the controller. Its file was the only copy of the view. Nothing checked that the open file still had its name.

## Fix

`controller --mirror` commits to a second folder. `up` and the Slurm script give it one. A start verifies both files, and takes the one whose history continues the other's. After each commit, and every second, the controller checks that each file still has its name. It writes a lost copy anew, and `status` names one that it cannot write. [The design](../trusting-the-control-store.md) has the other options.

## Tests

[test_mirrored_store.py](../../tests/control/test_mirrored_store.py), [mirror.rs](../../crates/controller/tests/main/mirror.rs), [test_slurm_script.py](../../tests/operating/test_slurm_script.py)

## Cost

A commit syncs two files, one after the other. A copy with no mirror is synced twice, since redb otherwise takes damage for a torn write and undoes the last commit. Speed was not measured.
