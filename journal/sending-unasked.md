# Sources send each frame whole and unasked

**A source now sends a block, and the look-ahead for its frame, without asking.** With the dealer that goes by measured queues, links that are 87% full hold a p99 delay of 0.6 s.
Nearly all of that gain is from dropping offers. Heads gain nothing in the lab, and are for frames that are too large for one connection.

## The problem

On 200 machines a probe held 40 GB/s where the product held 16. Two of its differences were on the path of a block.
A block needed an offer and a grant, and so crossed every queue three times. And a task fetched its look-ahead, 7 MiB, over one connection from the next frame's worker.

## Heads

A head is the start of the next block, sent as an ordinary short block with a receipt from that block's home. So the rule of finality has not changed.

- **Its length comes from the plan,** by sampling what dealt tasks need. A corner turn needs none. Look-ahead of a frame or more is fetched, as before.
- **The home works the head's label out itself,** from the body that it has just checked. The source states only a length and a plain checksum, so there is no claim that the home could forget to check. The request rides on the `Write`.
- **No timer says that a head will not come.** If none was vouched for, the source shows the block's receipts to the taker, which then fetches. A taker that refuses a head does the same by itself.
- **The backlog is no shorter.** To count heads in full would have cost 6% of it. Sources send none once heads would take a sixteenth of one copy of the longest backlog, and nodes take none beyond half of their disks.
  We did not free heads early. That would be a second way to free a copy, with its own proof.
- A runner takes a block whose partner is not the worker for a sign that the worker was passed over. Every head looks so, and is now left out of that.

The simulator now demands that whatever is computed from has been synced on two nodes. With that it catches a home that vouches before its sync.
We could not make it catch a scan that leaves heads out, in two staged scenarios. A unit test guards that, and the rules that only a hostile source meets.

## What each change gained

Single runs in [the lab](../bench/lab), with debug builds (but for the first row) on four cores of a machine whose load was about 100. Each figure is the p99 delay in seconds.

| | 87% full | three slow links |
|---|--:|--:|
| before any of this | 7.8 | 1.8 |
| heads alone | 7.8 | 7.1 |
| and unasked, two frames, with the old dealer and repair | 4.6 | 5.2 |
| the same with the new dealer, and [nothing acting on what is queued](only-queued.md) | 3.0, 3.8, 2.5 | 2.4 |
| the same without heads | 3.3 | |
| twenty frames | 0.61 | 0.91 |
| four frames, without heads | 0.57 | |
| four frames | 0.63 | |
| **four frames and two grants, as it is now** | 0.58 | 0.89 |

Outputs were checked in the first three rows and the last, and all matched. As it is now, twice the capacity delivered 208 MB/s, and a pause of one node for 3 s gave a p99 of 2.0 s.

**A window of two frames was our worst guess.** A block that overflowed was offered, and each sender had one grant at a time. Such a source got one block through for every two of the others, so it never caught up.
A third of all blocks were offered, and waited 0.5 s for their grants. Senders now have at least two grants, and the window is four frames.

A window of twenty is no good either. Offered 280 MB/s, it filled the routers' queues for up to 1.6 s, and output nearly stopped. Four frames delivered 157 MB/s with one grant, and 199 with two, which fills 97% of the links.

## What else was needed

- **The dealer keeps just ahead of what workers have heard of,** which offers used to tell them. About three sources now announce each frame. The home's copy would be earlier, but under overload it runs seconds ahead.
- **A node times its link by one frame in eight,** whose blocks each follow an announcement. So does a block whose node is 0.3 s behind, and that makes the node hold back answers.
- **Each sender has its own window of grants.** One window for all needed the metering of idle senders, which is gone, with its keep-alives.
- **A block is late only against later ones,** and one in 32 may then go to a spare. A node that is silent, or has long stored nothing, needs no budget. Otherwise a pause in a cluster of three would stall input.
- **A ballot goes to the whole jury after twice the usual wait,** and no longer after 40 ms. We did not measure this again; a prototype cut the jurors that were asked from five to three.
- **A successor asks again after 40 ms for a block that its scan found,** since a node may still be syncing it. With offers that was rare. It waited 0.5 s and could then pick a dead node, so one takeover took 2 s.

## Not built

- **Slots.** In the probe they shortened queues but not the p99, and the goal was met without them.
- **A window for the whole source in seconds.** It is still 256 MiB, which is 1 s for the telescope's sources, but 14 s in the lab. Under overload the home's copy runs that far ahead.
- **Heads for a spare.** A runner that takes a frame over fetches its look-ahead.
