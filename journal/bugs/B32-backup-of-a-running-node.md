# B32: a node that was restored from a backup counted blocks that it did not have

**Status.** Fixed.

**How it showed.** Found by an independent tester of the operator's procedures.
A node's folder was copied while it ran, and later put back. `status` was all clear, so another node's disk was replaced. Acknowledged input was gone, in 7 of 32 runs.

**Cause.** The copy passed a free page, the node wrote a block there, and the copy then reached the journal, which lists it. Opening reads back only the last group,
which is enough after a power cut. So the node told its partners that it had the others. The scrub would have found them, at ten blocks a second.

**Fix.** A node reads every block before it joins. Those that fail begin in quarantine: they are kept, counted by `status`, and fetched from other nodes.
`retune up` gave up after a minute, so it now goes on waiting for a node that is still reading.

**Tests.** `records_whose_pages_were_copied_before_they_were_written_are_unreadable` in the store, and `test_backup.py` on real processes.
The tester's case passed 74 of 75 runs, in 45 of which the copy was torn. The message of the one failure was not kept. It came after 20 s, which is before that test can call input lost.
By hand, `retune up` waited 77 s for nodes whose reads were slowed.

**Cost.** A start takes as long as reading the node's backlog, and after a power cut of all so does the first output. For 512 MiB, on a virtual disk whose host caches, that was
0.12 to 0.14 s in blocks of 1 MiB, and 0.40 to 0.49 s in blocks of 32 KiB. A terabyte at 1 GB/s would take 17 minutes. The protocol and the format are unchanged.

**What was tried and failed.** Two other cures were rejected by reading. Checking only the newest records depends on the order in which the copy was made.
Checking in the background would shorten the start, but every message by which a node vouches for a block would have to wait for it.

## Attacks

By an independent tester, on real processes.
The case that first showed it passed 10 of 10 runs, and the copy was torn in 5 of them. Under a stream of small sends, a node was put back from a live backup 49 times, 35 of them torn, and another node's disk was emptied at the first all clear: the output was whole and exact.
A node whose 8,000 blocks were all zeroed was repaired before `status` was clear, and two nodes whose reads all failed as they started gave exact output 11 s after their disks recovered.
A node on which one read hangs does not join meanwhile, and its partner served all the output.
