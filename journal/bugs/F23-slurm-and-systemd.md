# F23: The Slurm script and the steps for systemd failed

**Status.** Fixed.

**How it showed.** Found by an independent tester.
A job whose `srun` had failed waited two minutes and said that it was ready. A requeued job stopped at `retune init`. The steps copied a file to `/etc/sysusers.d`, which Debian 12 lacks.

**Cause.** `kill -0 A B` succeeds if either lives. A requeued job keeps its number, and found its old folder.

**Fix.** The script checks each process for as long as it runs, and puts the old folder aside. The steps use `install -D`. Neither has been run under a real Slurm or systemd since.

**Tests.** `tests/operating/test_slurm_script.py`.

**Cost.** None.

**What was tried and failed.** Nothing.
