# Gathering a late frame from its homes

## The problem

With homes, a block goes only to its source's home and to the frame's worker. No second node has the whole frame, which broke three assumptions of the takeover rules.

- A node refused to fetch a frame while it had a queue, so under load only the reader's hedged requests relieved a slow worker.
- A task was taken over to gain 75 ms, which used to cost no traffic. Now each takeover sends a frame across the network again.
- A runner knew that a frame was stored only if it had all of it, or had heard a bid.

## The choice

Requests still stand at the frame's three runners, and bids still decide among them. Three rules apply to a frame that has homes.

1. **A budget in place of the refusal.** A node gathers one frame at a time, for a tenth of its time, and can save up one second. On average that is one frame for every ten nodes at once.
   A node that a reader turns to gathers regardless, since the reader has its own budget, or has found the worker silent.
2. **A wider margin.** The frame must be 0.3 s later than its neighbours, and gathering it must gain 0.15 s.
3. **The view says when a frame is stored.** If a source has passed over the worker and no bid comes, the worker is expected to take three times as long again.

We did not have the leader deal the frame again or hand out permits. That would add a round trip, and fail with the leader.

## What each gains

The seeded simulator: eight nodes with homes, frames by the ring, and one node at a thirtieth of its speed for 10 s. These are the worst delays of four seeds, with the tasks that spares took.

| load on the other seven | old rules | rules 1 and 3 | all three | all three, with no limit in the budget |
|--:|--:|--:|--:|--:|
| 93% | 0.51 s, 145 | 0.46 s, 163 | 0.60 s, 115 | 0.60 s, 115 |
| 98% | 0.54 s, 175 | 0.53 s, 202 | 0.70 s, 128 | 0.70 s, 128 |
| 107% | 1.49 s, 108 | 1.23 s, 232 | 1.27 s, 165 | 1.27 s, 165 |
| 129% | 4.18 s, 59 | not run | 3.64 s, 181 | not run |

So gathering under load gains up to 0.5 s. The margin costs up to 0.17 s, and saves about a third of the spares' takeovers. The limit never bound there, since that simulator's links are free. No run has yet shown that it prevents a collapse.

Real processes: `main-sky.toml` with its drift and pauses, cut down to 96 antennas, 64 beams, 12 equal sources and a fifth of a core for each node. The rate was 220 MB/s for 20 s, in memory.
The variants ran in turn, on four cores of which other work took 50 to 63%.

| | p99 delay of three seeds, ms | bytes between hosts |
|---|---|---|
| no homes, old rules | 831, 666, 768 | 1.70, 1.69, 1.69 |
| no homes, new rules | 1,346, 2,478, 705 | 1.73, 1.79, 1.69 |
| homes, old rules | 1,133, 1,063, 681 | 0.96, 0.95, 0.96 |
| **homes, new rules** | 657, 999, 563 | 0.94, 0.97, 0.94 |

The model of drift, at the full shape and 2.5 GB/s, gave a mean p99 of 1.15 s without homes and 0.88 s with them, over three seeds. The rules made no difference there.

The model of a large cluster had nodes of four cores, links of 330 MB/s, input of 200 MB/s a node, and 8 beams. On 24 nodes with 21 homes, a fifth of them at 0.4 of their speed and one stopped, p99 was 0.88 s in the first 4 s and 0.50 s in the next.
The old rules gave the same. With the fifth at 0.1 of their speed, it was 1.60 s against their 1.25 s, in one run of each.
On 200 nodes with 171 homes at 40 GB/s, a fifth ran at 0.4, one stopped, and all had the main job's pauses. Only the first 3 s were run. The worst delay was 1.37 s. In all these runs the stopped node was no home.

## What failed, and wrong guesses

- **The new rules for frames without homes too.** Two of three real runs were much worse, as the table shows. Those two also met the most other work, so the cause is not proven.
  But there the second runner has the frame, so such frames keep the old rules.
- We expected the old rules to leave stragglers with no cure. Below full load they did as well as the new ones, since a node is often without a queue for a moment, and the dealer soon avoids a slow node.
- When the stopped node was a *home*, the model's delay grew without end. Its source then sent both copies, which its link could not carry. No takeover can mend that.
