# B19: `--force` overwrote a file that a `read` was writing

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its part on the clients.
`dump -o beam1.dada --force` replaced the second file of a running recording.

**Cause.** Only the first beam's file was locked. Other commands looked at the lock once, and wrote later without it.

**Fix.** There is one `overwrite::Lock`. `read` takes it for every file. `run`, `reference`, `plan --save` and `demo --picture`
take it before they decide that a file may be written, and keep it while they write. `dump` takes it again for its rename. A lock
on a file that has been replaced meanwhile does not count.

**Tests.** `test_no_flag_overwrites_any_file_that_a_read_is_writing` in `tests/formats/test_recordings.py`, and a unit
test in `formats/src/overwrite.rs`.

**Cost.** `dump --force` no longer replaces a file that it may not open for writing. On a file system with no locks, nothing is
locked, as before.

**What was tried and failed.** Nothing.

**Attacks.** `dump`, `run`, `plan --save` and `read`, each with `--force`, were aimed at a file of a new and of a resumed recording, by its name, a hard
link and a symbolic link. All were refused.

The fix had broken named pipes: the lock opened one for reading too, so `plan --save` ended before its reader came, and the plan was
lost. The lock now opens only a plain file for reading, which `a_lock_is_no_reader_of_a_pipe` checks.
A plan saved to a named pipe whose reader came a second late then arrived.
