# Several drives for one node

**The problem.** A store was one file with one write in flight. A node behind a link of 100 Gb/s must write about 10 GB/s, and one drive takes 2 to 6.
The operator had to stripe the drives, so that one failure took every block, or run a node on each, with a copy of the weights and a share of the cores for each.

## The choice

Each folder has a whole store, in the format that it has alone, and [`Drives`](../crates/store/src/drives.rs) deals each batch among them. They write at the same time, and the batch ends when all have synced.
So the state machine is unchanged, and so is what is stored.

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

## How we know

The store's tests run random writes, frees, failed syncs and power cuts on three frail disks, and hold one drive's sync to show that the others do not wait.
[The tests of real processes](../tests/storage/test_several_drives.py) kill nodes while they write, and take a drive away, empty it, put an old copy back or make it fail.
The simulator has one disk for each node.
