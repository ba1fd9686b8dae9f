# B9: the documented background check of blocks did not exist

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its part on storage.
A rotten copy in a store of under 1 MiB was unnoticed after 90 s. `status` was all clear, and the loss of one node lost the block.

**Cause.** No code read a block that nobody asked for.

**Fix.** `node/scrub.rs` reads one block after another from the disk, when no other read is under way, and does not keep them in memory. One that fails goes
to quarantine, and is fetched again. If its body is still in memory, it is written again from there. This also finds a dead disk under an idle node (B2).

**Tests.** `rot_is_found_and_mended_before_the_other_copy_is_lost` in the simulator, unit tests in `scrub.rs` and `holdings.rs`, and `test_bit_rot.py`.

**Cost.** Each node reads up to ten blocks or 8 MB a second. A lap over a terabyte takes a day and a half or more. A restart begins a new lap. The journal is not reread.

**What was tried and failed.** Nothing.

**Attacks.** Bits flipped on all three nodes while one restarted and another was full for 9 s, and then the third was emptied. Held in 16 seeds of the simulator.
