# C5: with no `--disk`, a restart shrank the allowance below what the node held

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its part on storage.
After a power cut behind a backlog, a program with state delivered the backlog and then stopped, because no snapshot could be written.

**Cause.** Half of the free space was taken anew at each start, and the backlog counted as used.

**Fix.** The folder remembers its largest default allowance, in the file `allowance`. A node's own `blocks` also counts as free, for folders that have no such
file yet. That alone would not do for nodes that share a file system. `--disk` overrides both.

**Tests.** `an_allowance_may_grow_at_a_restart_but_never_shrinks`, and `test_default_disk.py`.

**Cost.** One more file. If other data takes the space later, the allowance does not follow, and the file system may fill up, which counts as a failed disk.

**What was tried and failed.** Nothing.

**Attacks.** `test_default_disk.py` fails without the fix, stuck at frame 327 of 600. One hole was found by reading: an `allowance` that could not be read at one start was written over
with a smaller one. It is now left alone (`an_allowance_that_misreads_at_one_start_is_still_there_at_the_next`). That one start still has only the allowance that the free space gives.
An `allowance` whose two copies were both spoilt for good was then never written again. Now `allowance-spare` takes its place, and the larger of the two counts
(`an_allowance_is_remembered_again_after_its_files_were_spoilt_for_good`). Each of the three unit tests was seen to fail without its fix. What only the spoilt file knew is lost.
