# B10: three seconds of wrong checksums at a restart lost the whole backlog

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its part on storage.
All nodes restarted while their reads had one wrong bit. No byte was harmed, but the last group of blocks was dropped however old it was, or
every block was, or the file was set aside.

**Cause.** Opening believed a wrong checksum after one second, and took it for a torn write.

**Fix.**

- A wrong checksum is believed only if a fresh page, written past the end of the file, reads back well just before and after (`store/canary.rs`).
  Otherwise it counts as an I/O error: after ten seconds the node exits, and the file is as it was.
- Pages of the journal get ten seconds in any case. A journal with no readable leaf is set aside, and no longer taken for an empty one.
- Before it signs a receipt, a node notes in the journal that the group was synced, and syncs that too. Such a group is never dropped.

If the sync of that note fails, the receipt is signed all the same, and the note follows with the next write or within 15 s.
On a full file system the page cannot be written, and a wrong checksum is believed after ten seconds.

**Tests.** In the store: `seconds_of_wrong_checksums_while_a_store_opens_lose_nothing`, `a_disk_that_goes_on_misreading_keeps_a_store_shut`,
`a_journal_with_no_readable_leaf_is_not_taken_for_an_empty_one` and `a_proven_group_is_kept_although_it_cannot_be_read`. On real processes, `test_garbled_restart.py`.

**Cost.** A start takes ten seconds longer if both copies of a journal page are spoilt. Each group takes two syncs, the second of two pages, so an acknowledgement waits for both. The format is unchanged.

**What was tried and failed.** Keeping every record of the last group, and leaving it to the quarantine, was rejected by reading. A power cut can tear a block on
both its nodes. A survey takes two damaged copies for an acknowledged block, so the restarted source would wait for ever.

**Attacks.** Broken and mended. The note that a group was synced came half a second after the receipt. Both holders were killed within that time, and that block alone
read wrongly as they restarted: both dropped it. The note now comes first (`test_a_block_that_was_acknowledged_just_before_a_crash_is_not_taken_for_a_torn_write`).
At 16 MB/s on a busy machine, the median acknowledgement took 142 ms before and 141 ms after. The cost at full rate, or on a disk with slow syncs, was not measured.

A second attack, by reading only, found nothing more. `Store::prove` is an empty group, so it needs no pages for payloads, and a failure leaves the journal in doubt as any failed write does.
