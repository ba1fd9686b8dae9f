# Nothing acts on what is only queued

**Full links collapsed because three mechanisms took a queue for a failure, and each sent blocks again.** The largest was not the one that we had blamed.

## The problem

In [the lab](../bench/lab), twelve machines have links of 18 MB/s. Offered 280 MB/s, they delivered about half of what a plain ring does. With three slow links, any added traffic tipped them over.
We took bids and comparisons to be the cause, since those messages multiplied.

## What moved between nodes

We logged every block that a node took in, with its reason. This is one run at 280 MB/s, in which sources sent 4,400 MB across the network.

| MB | before | after |
|---|--:|--:|
| look-ahead, which is needed | 434 | 429 |
| blocks that a source sent to a node which is none of the frame's runners | 520 | 14 |
| blocks that a worker then had to fetch | 432 | 15 |
| copies that repair made to move those same blocks | 477 | 0 |
| copies that repair made of blocks that still waited at their sources | 239 | 0 |
| frames that other runners gathered | 100 | 31 |

1. **A source with a queue on its own link took the dealer for silent,** and sent by the ring. Each such block crossed the network three times. Now a node's word that it hears the dealer counts from when it arrives, and the timeout is no less than that for a node's answer.
2. **Repair moved blocks that tasks were fetching.** A block that has two sound copies now stays where it is while readers are advancing within a window of it.
3. **Repair gave a source 8 s for a block's second copy,** although an overloaded source is further behind than that. The time now counts from that source's latest progress on the node. After a change of the roster it counts from the block itself, as before.
4. **A runner stopped bidding while it waited for its disk or for look-ahead,** and so seemed to have died. It now goes on. Unless it is the worker and has the frame, its bid grows with the time by which its input is overdue.
5. **A runner that a reader turned to gathered with no limit.** It now needs budget, or must find the worker silent itself, or waits 0.8 s after the frame is stored.
   The budget is a sixteenth of the node's time, charged by the clock while a frame's blocks come. It was a tenth, charged by a forecast. It is the same for frames of any size.

## What it gained

These are single runs of development builds on four cores of a busy machine, with the dealer that forecast. Outputs were not compared.

| lab | before | after |
|---|--:|--:|
| 280 MB/s offered: delivered | 142 | 197, 202, 208 |
| 420 MB/s offered: delivered | 94 | 161, 140 |
| three slow links at 160 MB/s: p99 delay, s | 1.04 | 1.55 |
| one node paused for 3 s | 2.32 | 2.08, 1.93 |
| two paused | 3.75 | 4.06 |
| one slowed | 1.94 | 1.69 |
| one killed | 1.98 | 1.37 |

The five changes were measured together. The first table splits their gain in bytes.

On a quiet machine, `scenarios/main.toml` ran in memory with three seeds, in turn with c374c22e. The new build also had the other changes since that release. Every output was exact.

| | c374c22e | after |
|---|---|---|
| flat out under drift for 9 s, MB/s | 1,208, 1,342, 1,275 | 1,327, 1,402, 1,357 |
| p99 delay at 1,200 MB/s for 28 s, s | 2.29, 1.09, 0.92 | 0.92, 0.89, 0.98 |

## What failed, or was not built

- **A wait of 1 s for a runner that has no budget.** Under overload readers found sound workers silent, and used it all: 5% of the frames were gathered. A real pause would then often find none left. So the runner's own ping decides.
- **3% of the time, charged until a gathering ends.** The tables above had that. Gatherings that waited for a slow holder used it up on idle links. With a slowed node under the ring, one of three sets of simulated seeds had a delay of 7.3 s, against 3.8 with no budget.
  With the chosen rule, five sets give the same 3.8 to 3.9 s as with none. Two of those were fresh.
- **Counting only a source's new blocks as its progress.** One whose window was full wrote none to its home for over 8 s, and repair copied 434 MB. A block that it settles counts too.
- **A budget in frames.** Under the ring a slowed node needs an eighth of the frames taken over, which idle links can well afford. Time on the link is what a gathering costs.
- **One type for all hedges.** A reader's hedge, a takeover and a hedged read still have a rule each. Only gathering has one budget, whoever asks for it.
- **Holding quick sources back under overload.** In the model of twelve nodes whose links carry 502 frames in 12 s, 2.4 times that load delivered 357. Dealing at most 32, 44, 60 or 120 frames beyond the acknowledged input gave 442, 463, 369 and 322.
  So a window of about a second would win most of it back. But it would also refuse every source while one catches up after a restart, and the lab shows little such loss.

## With turns and unasked sending

With [the dealer that measures queues](measured-queues.md), and look-ahead sent by the sources, nodes sent each other 0.001 bytes for each of input under overload.
Offered 280 and 420 MB/s, the lab delivered 205 and 215, in one run each. The most that it has been seen to hold is 210.
Three nodes whose cores were the limit delivered 114 MB/s when offered 250, and 123 flat out. That was one run each, before those two changes.
