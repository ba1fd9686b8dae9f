# F14: two live nodes with one name, host and path displaced each other for ever

**Status.** Fixed.

**How it showed.** Found by reading, and staged in a unit test.
Two machines, such as cloned containers, can give the same name, host and path. Each join counted as a restart, and put the node in doubt again.

**Cause.** A process with the same host and path was always taken for the successor of the one that had the name, since it must have got the lock on the folder.

**Fix.** Only a process that has had no view yet takes the name from one that still answers. The displaced one stays out until the other falls silent, and the controller's log says why.

**Tests.** `a_process_that_has_been_displaced_does_not_take_its_name_back_from_a_live_one` in `controller/membership.rs`.

**Cost.** None.

**What was tried and failed.** Nothing.

## Attacks

By an independent tester, on real processes.
Two real processes with the same name, host and path ran beside a live stream, through a restart of the controller, a pause of one and the death of the other.
The name changed hands three times, once for each cause, against 77 times before the fix. Status was clear after each step, and the output was exact.
Five quick restarts of another node were all accepted.
