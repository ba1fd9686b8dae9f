# B10: three seconds of wrong checksums at a restart lost the whole backlog

**Status.** Fixed.

**How it showed.** All nodes restarted while their reads had one wrong bit. No byte was harmed, but the last group of blocks was dropped however old it was, or
every block was, or the file was set aside.

**Cause.** Opening believed a wrong checksum after one second, and took it for a torn write.

**Fix.**

- A wrong checksum is believed only if a fresh page, written past the end of the file, reads back well just before and after (`store/canary.rs`).
  Otherwise it counts as an I/O error: after ten seconds the node exits, and the file is as it was.
- Pages of the journal get ten seconds in any case. A journal with no readable leaf is set aside, and no longer taken for an empty one.
- Half a second after its last write, a node notes in the journal that the group was synced. Such a group is never dropped.

What is left is a block of that last half second that alone reads wrongly, for over a second, on both its nodes. Nothing tells that from a torn write.
On a full file system the page cannot be written, and a wrong checksum is believed after ten seconds.

**Tests.** In the store: `seconds_of_wrong_checksums_while_a_store_opens_lose_nothing`, `a_disk_that_goes_on_misreading_keeps_a_store_shut`,
`a_journal_with_no_readable_leaf_is_not_taken_for_an_empty_one` and `a_proven_group_is_kept_although_it_cannot_be_read`. On real processes, `test_garbled_restart.py`.

**Cost.** A start takes ten seconds longer if both copies of a journal page are spoilt. One more sync after each burst of writes. The format is unchanged.

**What was tried and failed.** Keeping every record of the last group, and leaving it to the quarantine, was rejected by reading. A power cut can tear a block on
both its nodes. A survey takes two damaged copies for an acknowledged block, so the restarted source would wait for ever.
