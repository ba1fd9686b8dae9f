# Dealing by measured queues

2027-01-10. Nodes get frames in turn, and a node's turns come less often while its queues are longer than the others'.
This replaced [the dealer that forecast each node's finish](dealing.md), which was last seen at c374c22e.

## The problem

The old dealer gave each frame to the node that would finish it first, by rates that nodes had timed for their links. On twelve equal
links that were 87% full it collapsed, with a p99 delay of 8 to 10 s, where a plain ring held. The ring collapses on unequal links.
A probe's rule, tried in the product, needed a common clock, and still collapsed in two runs of eight.

## The design

**The dealer's own clock times everything.** It notes when any node first has some of a frame. The worker says when it had synced three
quarters of it. The difference is the frame's *transit*, which covers the link and the disk. A frame that is still on its way counts once it is older than the last transits.
Sources report nothing for this, and no block carries a time. One with under a quarter of the input cannot make a transit longer, and a wider one lengthens all alike.

**Only an excess counts, in units of the loop time,** which is the time from a deal until its frame has usually arrived. A weight is multiplied by 1 / (1 + x²) for each of:
the transit, the trail of a source on the same machine, the work that waits for the cores, and silence. The loop time is about 0.12 s on one machine and 0.45 s in the lab.
So one rule is sharp where cores are the limit and gentle where links are, and under overload it tends to plain turns.

**Trust** integrates the first two, so a weak link ends with its part and no standing queue. A share is the trust, capped so that the cores are at most three quarters busy.
The next frame goes to the greatest product of weight and time since the last turn. That needs no sum of weights, so it works on a large cluster's neighbourhoods too.

A slow node is tried again because waiting makes up for any weight in the end. Quotas of the disks, hosts and the second runner are as before.

## What it gained

These are p99 delays in the lab, on four cores of a busy machine. Every output was exact.

| | c374c22e | this dealer, with [its neighbours' changes](only-queued.md) | and with blocks sent unasked |
|---|--:|--:|--:|
| equal links, 87% full | 8.8 s | 0.89, 0.91, 0.92 | 0.91 |
| three slow links of twelve | 1.4 | 1.26, 1.38, 1.45, 1.60, 1.67 | 0.93 |
| one node awake for 3% of the time | 1.2, 1.2, 1.7 | 1.4 | |

An early version had 0.96 s on equal links with nothing else changed. On slow links the shares were steady, and the late frames that we traced had waited for look-ahead.

In the model, 100 nodes of which a quarter receive at 0.4 had a p99 of 0.58 s once trust had settled, which took 4 s. With lost packets and pauses it was 2.1 s under either dealer,
and 1.65 s with blocks sent unasked. With those, 200 nodes had 2.3 s against the old dealer's 2.1, in their second four seconds.

## What failed

| tried | result |
|---|---|
| Silence counted from the first unanswered round, with a fixed scale of 50 ms, much as the old dealer had it | Equal links at 87% collapsed (lab: 7.9 s). Answers wait behind blocks, so most nodes seemed silent most of the time, and weights swung between 0.01 and 1. With the loop time as the scale, and nothing else changed but a gentler trust, it was 0.96 s. The old dealer counted such silence three times over, so this was probably its fault too. |
| The probe's trust, which falls quickly on any excess and rises slowly | Noise sank everybody's trust, and shares then wandered. In the model of three slow links p99 was 4.3 and 6.8 s, against 1.7 and 1.0 with half the fall and a quicker rise. Now a short transit raises trust as readily as a long one lowers it. This may be why the probe's rule sometimes collapsed. |
| No trust | Three slow links: 7.1 and 3.1 s in the model. A standing queue before a node also holds up the source beside it. |
| Twice the gain | 5.7 and 5.4 s in the model, against 1.5 and 1.8. |
| Counting tasks that wait for input as work for the cores | While a weak machine's source was late, the sound nodes seemed busy, and more frames went to the weak ones. |
| Timing half of a frame | A link at 0.4 showed only 0.07 s more than the others. With three quarters, and the row above mended, three slow links went from 2.2 s to 1.3 and 1.4 (lab). |
| Cores measured against the whole loop time | A node that was awake for 3% of the time was still tried: 1.8 to 2.2 s (lab, five runs). Their excess now counts for up to twice as much. |
| Forgetting a transit after 20 times its length, with one factor for it | A disk that crawled was tried every few seconds, and made over a tenth of the outputs late (`examples/drift`). Now it is 40 times, and a second factor applies unless the others have a backlog. |
| Ending a frame's transit when it is acknowledged | Sources turn from a slow worker at once, so a link at 1 MB/s seemed prompt and kept its share. A frame that its worker lacks now counts for 0.5 to 1 s more. |

The model is `examples/scale.rs` with `--nodes 12 --sources 12 --homes --consumers 1 -D antennas=36 -D beams=4 --link 0.018 --frames 33 --from-start latency=0.02,weak-links=0.4,losses=0.001`, with seeds 1 and 2.
Under the main job's drift, in `examples/drift`, no constant mattered: every variant gave a mean p99 of 1.14 to 1.33 s at 1.35 GB/s, and the old dealer 1.11.

`RETUNE_LOG=weights=trace` on the controller shows each node's readings and weight.

## What is left

A source that runs far ahead of the others has its frames dealt that far ahead, since it cannot be told from the only one that is on time. The loop time is then long, and shares hardly change ([F68](bugs/F68-a-source-far-ahead.md)).

Clusters of over 64 nodes still differ in two ways: a frame goes to one of 24 neighbours, and a round is told only to the nodes that it concerns.
