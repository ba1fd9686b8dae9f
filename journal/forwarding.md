# Who sends the second copy

## The problem

Every frame waits for the last source, and a source sends each byte twice. On the first real machines the limit was
therefore one link: that of the slowest machine with a source. If the first holder forwarded the block, that machine would
send each byte once, and the second crossing would fall to nodes, whose shares the tuner chooses.

## The design

A source sends `Forward` to the frame's first candidate. That node stores the block, puts it to the second candidate at
once, and passes that one's receipt back. **To the promises this is only a longer way through the network:** the second
holder checks the fence for itself, and the source still counts two receipts. Anything unusual (a refusal, a lost link, a
late forwarder) makes the source send its own copy. A third of the simulator's seeds forward every block.

`retune submit --forwarding` has three settings. `auto` forwards a rising part of the blocks while three quarters of a
source's receipts take over 250 ms, which points to its own link.

## Measured

16 machines of 4 cores with 7.9 GB/s of raw TCP among them, 16 sources, links not encrypted, blocks not packed. One trial of
15 or 20 s each. The model is [the one of drift](drift.md) with `--link 0.45 --spread 0.15`, and is no result.

| offered | | `never` | forwarding | in the model |
|---|---|---|---|---|
| 1.8 GB/s | `always` | | p99 2.7 s; 2.22 bytes on the wire | 1.9 s |
| 2.4 GB/s | `always` | **p99 1.0 s;** 1.92 bytes | collapsed; 3.50 bytes | 0.7 s; collapsed |
| 2.8 GB/s | `auto` | **p99 1.7 s;** 1.97 bytes | p99 12.5 s; 2.82 bytes | |
| 2.0 GB/s, one source's machine held to 200 MB/s | `auto` | delay grew by 11.5 s | **grew by 4.5 s** | 1.19 GB/s came out; 1.97 |

In the model the main job's uneven sources, on 200 nodes and offered far too much, deliver 6.4 GB/s with `never` and 11.3
with `auto`, since the source of 128 antennas is all that limits them.

**We had expected forwarding to win, and it lost.** Sent by the sources, a frame reaches a holder over as many connections
as there are sources. Forwarded, all 64 MiB go through one, which we think carries about half a link on these machines.
Receipts took twice as long. Pings and claims between the two holders wait in the same queue, so they take each other for dead, and
fetch whole frames. `auto` cannot tell its own full link from everybody's, so at the knee all sources forward, and tip it over.

## The choice

**`never` is the default.** Choose `auto` where one or two sources have much less link than they need and the rest have
plenty. Where sources can be moved or cut differently, that is the better cure, and it is what [the large run](real-machines.md) did.

Not built: several connections between holders, and an `auto` that compares a source with the others and not with a fixed time.

## Found on the way

- **An overloaded source made itself slower.** It could have three blocks under way to each node. With 200 nodes that is seconds
  of its link, so its pings were late, and it sent further copies. The model delivered 3.6 GB/s through a link that allows 6.7.
  A source now begins no block while 32 blocks and 256 MiB are under way, which gives the 6.4 above. This had looked like a fault of large clusters.
  With the telescope's 171 sources and ample links, 200 nodes carry 40 GB/s in the model at a p99 of 0.5 s.
- **One late source made every node fetch.** Tasks that waited for it were offered as spare, and their takers fetched the rest of
  the frame. Offering only what can run took such traffic from 17.6 to 4.1 GB in a modelled half minute.
- A source looked at all its blocks after every receipt, which was the largest item in a profile at 600 frames a second.
