# B48: The loss of the controller's folder leaves all acknowledged input unreadable, with the defaults of `up`

## Who found it

An independent test of clients' records, at d8f0b98b. Another, at 213cd142, saw a controller go on committing after its folder was deleted.

## How it showed, and its cause

With `controller0` empty, or one `feed` old, the nodes held all 40,960 acknowledged tokens and refused the controller. Its file was the only copy of the view. Nothing checked that the open file still had its name.

An independent test of the first fix, at 4987c335, found that a hung disk under the mirror stopped every commit, and that rot in a copy went unnoticed until the next start.

The second fix let a start go on without a copy that was 10 s late. An independent test at f4709bd showed that this lost a commit: the late copy was the newer, so the controller led from the old one, and then replaced the newer without comparing them.

## Fix

`controller --mirror` commits to a second folder. `up` and the Slurm script give it one. A start verifies both files, and takes the one whose history continues the other's. After each commit, and every second, the controller checks that each file still has its name. Every 10 s it verifies both against its memory. I/O runs on other threads, so commits leave a hung copy behind. A start waits for it, and says so in the log. A readable copy with commits that the controller lacks is never replaced: the controller exits. It writes a lost or damaged copy anew, and `status` names one that it cannot write. [The design](../trusting-the-control-store.md) has the other options.

## Tests

[test_mirrored_store.py](../../tests/control/test_mirrored_store.py), [embedded.rs](../../crates/controller/src/store/embedded.rs), [mirror.rs](../../crates/controller/tests/main/mirror.rs), [test_slurm_script.py](../../tests/operating/test_slurm_script.py)

## Cost

A commit syncs two files, one after the other. A copy with no mirror is synced twice, since redb otherwise takes damage for a torn write and undoes the last commit. A disk that hangs holds up one commit for 3 s. Commits then have one copy, which `status` says. It holds up a start for as long as it hangs. For a copy that gives an error at a start, see [B75](B75-leading-from-the-older-copy.md). Speed was not measured.
