# B2: a dead, hung or full disk under a live process was never made good

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its parts on storage and on flow and memory.
After one disk fault, `status` counted no single copy, and a second loss then lost acknowledged input. `drain` of another node
never returned. Output stopped at the next table update, or crawled through a backlog at half a frame a second. A restarted source opened again and again.

**Cause.** Trouble with writes only steered the dealer and the choice of savers, and reads were not watched at all. The node answered pings, so it
stayed in the roster, its partners counted on it, and plans kept it.

**Fix.** The node judges its own disk (`node/disk_health.rs`), and the controller marks it down like a dead node (`controller/failed_disks.rs`).
Repair, plans, surveys and `drain` then need nothing new. [The manual](../../docs/operations.md#when-a-disk-fails) has the rules.

- A failed read only calls for a probe, so one rotten block takes no node out. A probe is as large as the largest write that failed, or a nearly full file system would pass it.
- A node counts all its blocks as single copies as soon as it knows that it cannot read them, before it is marked down.
- The clock of these timeouts stands still while the process does.
- The store now tells a used-up allowance from a full file system. The first is how every deep backlog ends, and counts only if it keeps a table out.
- A node that is down and in doubt is asked for blocks, snapshots and tables, and in surveys, as a last resort (`Roster::readable`). Two nodes on one full file system may have the only copies of something.
- A node whose disk is in trouble answers a fetch from its write queue, so that a restarted source can adopt a block whose sync never ends.

**Tests.** `disks.rs` in the simulator, which now has seven defects that never heal, and reads that hang. Unit tests in `disk_health.rs`.
On real processes: `test_dead_disk.py`, `test_table_on_bad_disk.py`, `test_backlog_on_hung_disk.py` and `test_a_source_reopens_beside_a_disk_that_hangs`.

**Cost.** Output may still stand for about 8 s. A node that is restarted on a disk that is still bad serves for 7 s more. A disk that hangs for over 7 s and then recovers now causes
a repair and two switches. Peers keep dialling a dead node until its
copies are restored. A node's report has one more field.

**What was tried and failed.** At first a disk counted as failed until its probation was over. When all disks hung for 20 s, those that recovered last were then
marked down just after they had begun to work again. A disk whose last probe passed is now kept out, but not taken out.

**Attacks.**

- Broken and mended: `status` named a disk that hung or misread, and yet counted no single copy until the node was marked down, 5 to 7 s later.
  `test_status_is_not_all_clear_while_it_knows_that_a_disk_cannot_be_read` failed for both faults. Before the first read of such a disk, nobody can know.
- The drawn faults had left out disks that take writes and cannot be read. With them, 3 seeds of 240 freed a needed copy. The simulator was at fault: a passing
  fault ended a lasting defect, so the disk read well while the observer took it for lost. Defects now outlast other faults, and an emptied folder. 300 seeds pass, and 40 are a test.
- Held, in the simulator with each of the seven defects: a drain of another node, which is then emptied; a defect that begins while third copies are freed, and then a loss that
  `status` allows; a plain `stop` beside one or two bad disks; a restart of the node, the leader or a source, before and after the node is marked down.

`drawn_faults_beside_a_disk_that_is_bad_for_good` has its first 84 seeds and all seven defects again, and holds.
The count of single copies was attacked by reading only. It is only shown, so a wrong count decides nothing. One good read clears it until the next bad one.
