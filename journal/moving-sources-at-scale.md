# Sources that move, on 200 machines

**With sources that move, 200 Zen 4 machines took 22 GB/s for three minutes with nothing refused, but p99 delay was 2.04 s.** The probe, at the product's processor cost, held 34 on the same set.
[The questions](two-hundred-machines.md#the-seventh-set-and-those-after-it-the-questions-written-before-the-machines-were-borrowed) were written first, and the method is [as before](where-the-time-goes.md#method).

All three sets were Zen 4, with raw TCP of 50 to 58 GB/s, and a mean of 0.4 to 0.7 cores stolen. **The machines differ, their tunnels use their own cores, and the samples were made on them.**
Each row is one run on fresh nodes, with drift and pauses unless it says otherwise. Only the last table's outputs were checked. Like runs differ twofold in p99, so trust the medians and the counts more.

## The seventh set: moves

| build | GB/s | seconds | median, p99 delay | moves | outcome |
|---|--:|--:|--:|--:|---|
| a9f9554b, a ladder | 20 to 40 | 60 | | 135 | The worst delay in each second was 1.3 to 3.1 s at 20, and grew from 30 on. |
| the same with relays and sparing | 26 | 40 | 2.46, 4.35 s | 80 | 9.6 GB too late; it recovered |
| that, with sources that stay | 26 | 40 | 4.08, 14.9 s | | it fell behind one slice, and was stopped |
| that, with moves and no drift | 26 | 40 | 1.85, 4.25 s | 57 | 0.8 GB too late |
| the probe | 30; 40 | 15 each | 0.84, 1.32; 0.97, 1.64 s | 24; 13 | one block too late |
| the probe at the product's cost | 22; 26; 30 | 12 each | p99 of 1.52; 1.82; 1.70 s | 2; 9; 8 | nothing refused |

The product's cost is `burn=6.6 pack=.95`. The first move of a run came only at second 21, since a supplier took 30 s to open its links. That was mended.

## The eighth set: a storm of takeovers

The build was 281ca29c, with 30 s for each run. [The cost of a block](block-cost.md) has the pairs with workers in idle time.
At 26 GB/s p99 delay was 8.5, 3.7 and 5.5 s, the last with 171 slices and 29 idle suppliers. At 21 it was 2.1 and 4.5 s.

In that last run one slice was 2.6 s late. Takeovers then rose from about 12 to 80 a second, for six seconds. The node's loop went from 0.25 to 0.4 cores on the four machines that we looked at, more sources fell late, and twenty more slices moved.

## The ninth set: no gathering before a frame is stored

A spare to which a reader had turned began to gather the frame at once, even if the worker was only waiting for a late source. The spare then waited for the same source.
One build with two switches tried the cures, at 26 GB/s for 30 s. The runs are in their order.

| readers hedge tasks | a spare waits until the frame is stored | takeovers | bytes sent for each of input | moves | median, p99 delay |
|---|---|--:|--:|--:|--:|
| yes | no | 1,130 | 1.02 | 95 | 1.83, 2.98 s |
| no | no | 917 | 1.00 | 49 | 1.62, 2.65 s |
| no | yes | 283 | 0.96 | 40 | 1.38, 2.12 s |
| yes | **yes** | 448 | 0.97 | 55 | 1.56, 3.28 s |
| yes | no | 1,147 | 1.02 | 89 | 1.90, 3.69 s |

Waiting was kept, as 36d7247c, although [the model](block-cost.md#tried-or-worked-out-and-not-kept) had it lose. Readers still hedge, but doing without gained in both pairs, so try deleting that next.
With waiting, 30 GB/s fell behind: p99 was 6.3 s, and 0.7 of a machine's four cores were idle.

These runs of 36d7247c had no trace, and every output matched a run in one process.

| job | GB/s | seconds | median, p99 delay | moves | outcome |
|---|--:|--:|--:|--:|---|
| drift | 22 | 180 | 1.05, 2.045 s | 79 | nothing refused |
| drift | 20 | 180 | 1.07, 2.24 s | 103 | nothing refused; one stall of 2.7 s |
| drift | 26 | 60 | 1.56, 3.63 s | 110 | 0.6 GB too late |
| c374c22e, with the second row's seed | 20 | 60 | 1.54, 3.19 s | | 0.3 GB too late |
| calm, five switches | 18 | 36 | 0.86, 1.67 s | 21 | All were kept. Stalls of 617, 488, 575, 1,007 and 438 ms; 507 with no switch. |
| calm, one switch behind 1.9 TB | 18 | 145 | | 288 | A stall of 2.1 s. 123 GB was acknowledged too late. |

On an unchecked ladder of 12 s steps, c374c22e's worst delays were 1.4, 1.8, 2.0 and 4.0 s at 11, 14, 17 and 20 GB/s.
The probe at the product's cost had a p99 of 1.73, 2.06 and 1.82 s at 26, 30 and 34 GB/s, with 20 blocks too late at 30. At its own cost it had 1.76 s at 40.

At 22 GB/s a machine spent 0.51 cores computing, 0.20 in the node's loop, 0.04 writing, 0.23 in the source and 0.9 in the tunnel and the kernel. Nodes took 7.1 core-seconds a GB and clients 2.1, where c374c22e's took 8.6 and 3.2.

### The backlog

The readers were paused from 8 to 120 s. Output then ran at about 33 GB/s beside the input, so **the backlog shrank,** from 1.9 to 1.6 TB in 30 s. It had gaps of 1.3 s before the switch, and of 1 s long after it.

Input fared badly before the readers returned. At second 51 a supplier was silent for a second, so the leader fenced it. From then on acknowledgements took up to 27 s, and moves went untaken.
We think that the successor's recovery scan of the whole backlog is the cause, but have not traced it.

## What stands in the way, most important first

1. **Delay hardly falls with the rate.** Single slices are 1 to 3 s late when their machine loses its cores. A late source has begun nearly every frame, so its successor inherits no backlog, and output waits 0.7 s for it to drain, or 3.2 s at worst.
   Let a late source begin fewer frames, or let the successor send its unacknowledged blocks too. [Both were tried since](late-blocks.md), and lost.
2. A live supplier that is silent for a second is fenced. Ask the nodes first.
3. Look-ahead is late again in the slowest frames, by 0.2 to 2 s. Spared sources and a successor's first blocks send no heads.
4. On Zen 4, computing takes about 5 core-seconds a GB, and the cores run out near 30 GB/s.

## Wrong guesses

- That moving sources would be enough. It turned a run that fell behind into one that recovers.
- That workers in idle time would help, after one pair of runs. The next pair went the other way.
