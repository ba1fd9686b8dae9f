# Several drives for one node

**The problem.** A store was one file with one write in flight. A node behind a link of 100 Gb/s must write about 10 GB/s, and one drive takes 2 to 6.
The operator had to stripe the drives, so that one failure took every block, or run a node on each, with a copy of the weights and a share of the cores for each.

## The choice

Each folder has a whole store, in the format that it has alone, and [`Drives`](../crates/store/src/drives.rs) deals each batch among them. They write at the same time, and the batch ends when all have synced.
So the state machine sees one disk, and what is stored is unchanged.

| option | verdict |
|---|---|
| Stripe pages under one journal. | Not built. It is what RAID does, and a lost drive takes a part of every block. |
| One journal, and each payload whole on one drive. | Not built. The journal's drive would take all with it, or recovery would need a new format with mirrored leaves. |
| A writer for each drive that runs freely. | Not built. It would hide a slow drive, but the state machine counts on writes and frees ending in order, and the simulator tests no other order. |
| A store for each drive, in step. | Kept. The slowest drive sets the pace. |
| Going on with the other drives when one fails. | Not built. The node would have to tell the cluster which blocks it has lost. Marking it down does that already, and a restart without the drive keeps the rest. |

What several stores had to agree on:

- **Frees.** A drive with no share of a batch still syncs its frees with it. Otherwise a freed block could come back after later writes had been acknowledged.
- **The memo.** Every drive has it, and the newest counts. Folders of two clusters are refused.
- **The proof that a disk is current.** Each drive has a witness, whose name includes all the folders. So the witnesses of three drives cannot vouch for two of them.
- **Headroom.** Each drive keeps all of it, since one snapshot may need it all.
- **A label on two drives,** as after a drive was away. The first that reads well is kept when the node starts.

Each drive also has its own thread for reads.

## The sum is not one disk

At first the state machine saw only the sum of the drives' room, and the ends of all their requests together. Two independent tests found seven bugs in that, such as
[F646](bugs/F646-copies-on-a-failed-drive-count.md), [B604](bugs/B604-a-hung-drive-stops-the-others.md) and [C603](bugs/C603-blocks-that-fit-no-drive.md).
It still sees one disk, since that is what the simulator tests. But what it sees is now true of every drive.

**Health is that of the worst drive.**

| option | verdict |
|---|---|
| Tell the state machine each block's drive, and keep its health, scrubbing and three windows of reads for each. | Not built. Each later window or timer would have to remember that too. |
| Scrub the drives in turn. | Not built. A good read of the next drive would still clear the blame. |
| A thread in the shell reads and times each drive, reports the worst, and fails the reads of one that hangs. | Kept. A hung drive becomes a dead one, which already worked. |
| Fail those reads after 2 s, when the copies stop counting. | Rejected. A disk that takes up to 7 s for a read is only slow, and its blocks would go into quarantine. |

**Room is what one disk would surely have.** Say that n drives have (n - 1) L + s bytes free, and that no record is larger than L. Then the emptiest has room for a record of s bytes.
So the sums leave (n - 1) L out, and are otherwise unchanged. With eight drives and records of 4 MiB, that is 28 MiB.

| option | verdict |
|---|---|
| Split a record that fits no drive. | Not built. The sum would be exact. But at a start, a record that lacks a part may be torn, or have it on a drive that is away. Telling those apart needs a further sync and a new format. |
| Leave a fixed part of each drive out. | Rejected. Blocks have no fixed largest size. |
| Leave one largest record out for each further drive. | Kept. The stored profile cannot have another field, so its folder's text carries the count. |

No sum can foresee other files on a drive. So while one is short of its allowance, the others guard their headroom themselves.

## How we know

The store's tests run random writes, frees, failed syncs and power cuts on three frail disks, and hold one drive's sync to show that the others do not wait.
[The tests of real processes](../tests/storage/test_several_drives.py) kill nodes while they write, and take a drive away, empty it, put an old copy back or make it fail.
The simulator has one disk for each node.
