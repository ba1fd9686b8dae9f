# Headroom on a full disk

2027-01-04. A node keeps the end of its disk for whatever lets the floor rise: snapshots, and input just above the floor.
Other input, and above all restored copies, must leave room for two snapshots and a twentieth of the disk.
So a cluster that shrinks behind a full backlog keeps some single copies for a while, where it used to stop for ever.

## The problem

The limit of ingress is set for the nodes that there are, with slack for the loss of one, and it never falls. When four
of six nodes were drained or killed behind a full backlog, repair filled the last two disks to the last page. Then two
things could not be written, and the floor needs each: a snapshot, and the oldest block of a source that lagged. With state,
losing two of four was enough. The reader had confirmed all that there was, and ingress stayed held until a node was added.
`tests/storage/test_full_disks.py` stages both.

## The options

| option | verdict |
|---|---|
| Lower the limit when nodes go | No. The input is acknowledged already. |
| Free a far block to make room | No. It may be the last copy, and no copy above the floor is freed. |
| Keep an eighth of each disk | No. Two nodes that are left of three need up to 94% for two copies, and must get them. |
| Keep room for all input up to the next snapshot | No. With large frames that is more than a disk, though each node of a large cluster holds little of it. |
| Keep two snapshots and a twentieth | Chosen. Further copies of input near the floor may use half of that twentieth, since a handover may wait for one. |

Only the chosen one was built.

## Disks that are only just large enough

Three nodes with room for 15 frames each were given a program that needs 19 on two nodes. It stopped for ever in each of three
runs. Two disks were full, so the controller trusted neither with a snapshot, and the third node alone could not acknowledge a block.
Now nodes in trouble take turns at saving when no others are left. And a program is accepted only if two nodes still have
room however unevenly its blocks fall.

## What remains

On a file system that something else has filled, only snapshots have room kept for them: see [C54](bugs/C54-no-room-for-a-snapshot.md).

Since 2027-01-05 far input also leaves room for the node's *share* of the input up to the next snapshot, which the fourth option
above had overlooked. See [C30](bugs/C30-lagging-source-on-full-disks.md).
[C37](bugs/C37-restarts-on-the-smallest-disks.md) then made that rule hold for all input beyond the first frame that is not acknowledged, and treats further copies like first ones.
