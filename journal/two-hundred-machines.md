# One crossing on 200 machines

Two sets of machines sustained no rate. After the mends that they led to, [a third](#the-third-set) sustained 14 GB/s.

## The questions, written before the machines were borrowed

One machine carries a twentieth of the rate, over links that never queue. On [24 machines](trial-on-24-machines.md), seven narrow sources shared each link. So these were left:

1. Does 40 GB/s hold when 171 or more machines each send a block to the same worker within a few milliseconds? If not, what does, and what is the limit?
2. With 200 nodes, one is paused for over a second every five seconds. Does p99 delay stay under 2 s?
3. What do a power cut, a slow link and a lost source cost when all links are nearly full?
4. Does a switch stall output for over 500 ms at that size, with and without terabytes of backlog?

The scripts are first tried for a few minutes on eight small machines, since they need separate hosts.

## The answers of the first two sets

1. **No.** These machines' raw TCP was only 43 and 47 GB/s in all. They took 22 GB/s for a minute, with a p99 delay of 2.44 s. At 26 and 30, sources on machines with stolen cores fell behind.
2. **No.** Under drift, p99 delay was 3.26 s at 16 GB/s. So **no rate was sustained.** We did not try a lower one for a full minute.
3. Not answered for full links. At 16 GB/s under drift, delay reached 3.2 s through a power cut and a slow link, and 6.3 s when a machine was lost with its source.
4. At 11 GB/s, five switches stalled for at most 457 ms. The backlog was not tried, nor SPEAD through gateways.

The second set ran a first version of hedged look-ahead. [A later entry](tail-delay.md) has what became of it.

## Method

Each run was made once, with `bench/machines`, encrypted and on disk, and with the trace of every frame on. There were 200 machines of 4 cores, three more for control, and eight of 2 cores for the readers.
**The machines differ, their tunnels use their own cores, and the samples were made on them.** Neighbours stole up to two of a machine's four cores.

The antennas were dealt by raw TCP: three to each of the best 138 to 158 machines, two to the next, and none to the weakest 13 to 23. That asks less of a middling machine than 171 equal sources do.
After each run, a source that had trailed the others was given fewer. "Drift" is `telescope.toml`. A run was stopped once its output was 8 s late.

### The first set, at 3bde4049: raw TCP 43 GB/s in all

A machine sent 21 to 428 MB/s over four connections, and the median one 224. No output of these runs was checked. Their delays, and those by the second below, are from the consumers' records, and not from the judge.

| job | GB/s | seconds after warm-up | median, p99 delay | outcome |
|---|--:|--:|--:|---|
| calm | 30 | | | stopped. Two sources with 1.4 and 2.0 cores stolen were over 3 s late |
| calm | 22 | 15 | 2.1, 3.9 s | all taken. Delay fell from 4.1 s to about 2.2 |
| drift | 22 | 20 | 2.6, 3.9 s | all taken, but some acknowledgements took 2.4 s |
| calm | 28 | | 6.4, 6.9 s | stopped, although delay was steady |
| calm, five switches | 16 | 38 | 1.8, 2.7 s | the forecast refused the three to `two-pieces.plan` |

One more run never began, since submitting took 29 s. It took 18 to 35 s in all runs.

### The second set, with hedged look-ahead: raw TCP 47 GB/s in all

A machine sent 66 to 299 MB/s over sixteen connections, and the median one 242. The build was "Request late look-ahead from the sources' homes too", on top of the fix of A47 and without that of F30.

| job | GB/s | seconds after warm-up | median, p99 delay | outcome |
|---|--:|--:|--:|---|
| calm | 26 | | | stopped. Two sources with 1.7 and 2.1 cores stolen were 6 s late |
| calm, `--dealing push` | 26 | | | stopped. Without grants the median source was 7 s late, and the median node received 10 MB/s |
| drift | 24 | | | stopped. Some nodes still had the last run's estimates of their links, down to 1 MB/s |
| drift | 20 | | | stopped within its first 9 s |
| drift | 16 | 180 | 1.65, 3.26 s | 60 MB of 2.9 TB was acknowledged too late. Peak memory was 5.3 of 8 GB |
| calm, five switches to and from `short-tiles.plan` | 11 | 38 | 0.60, 0.92 s | stalls of 256 to 457 ms, and slips of 137 to 522. With no switch, the worst stall was 518 ms |
| calm, with the rate rising over 8 s | 22 | 60 | 1.28, 2.44 s | nothing refused |
| drift and the faults below | 16 | 50 | 1.54, 5.99 s | 681 MB was acknowledged too late |

Every output of the last four matched a run in one process. They shared one seed. The frames beside the cuts were not given to the plain reference.

| second | fault | worst delay in each second from just before it |
|--:|---|---|
| 15 | power cut of a node with no source | 1.9, 1.6, 1.4, 2.2, 1.5, 1.6 |
| 21 to 31 | another such node's link cut to a fifth | 1.7, 2.7, 2.6, 2.1, 3.2, 2.4, 2.0, 2.0, 1.8, 1.8, 2.1 |
| 37 | power cut of a machine with a source, which was started elsewhere after 1 s of silence | 3.7, 6.3, 5.9, 5.5, 5.3, 4.6, 4.1, 3.4, 2.5, 1.9 |
| 46 to 58 | a fifth of the sources at 0.4 of their speed | 1.5, 2.2, 2.3, 2.4, 1.7, 1.7, 1.4, 1.4, 2.1, 1.9, 1.5, 1.5 |

## Look-ahead was the tail

At 16 GB/s the machines were half idle and acknowledgements took 0.3 s, yet delay was 1.8 s. Output is in order, so it waits for the worst of some 400 frames. These are seconds after a frame fell due, on the first set:

| | median | p99 | p99.9 |
|---|--:|--:|--:|
| the worker has its frame, on two nodes | 0.31 | 0.78 | 1.27 |
| it has the look-ahead too | 0.52 | 1.57 | 2.32 |
| it has computed the frame | 0.64 | 1.69 | 2.46 |

In each of the 14 frames that held output up longest, both frames were stored within 0.6 s, and the look-ahead came 1.4 to 2.2 s later. It is 6 MB over one connection, which got as little as 3 MB/s beside those that carry input.

| option | verdict |
|---|---|
| Always take it from the homes. | Not built. It adds a tenth to the weakest source's link, about four packets to each block's eighteen, and a wait for every paused home. |
| Have the source send it. | Not built. It needs a second proof that a block is final. |
| **Ask the homes for what is missing 0.35 s after half of the worker's own frame has come.** | Built, in `pull/look_ahead.rs`. |

Calm at 22 GB/s, the wait for look-ahead after both frames were stored fell from 1.18 to 0.57 s at p99, and from 1.73 to 0.90 s at p99.9. Median delay fell from 1.94 to 1.28 s.
**Those are two sets of machines,** and the first run was short and still recovering from its start, so this is weak evidence. Under drift some frames still waited 2 s after both were stored. We have not traced that.

It may also make a bad start worse. Without it, 22 GB/s under drift recovered from a delay of 5 s. With it, 20 GB/s reached 8 s and was stopped.

## A run starts badly

Every run at a constant rate began with a delay of 2.8 s or more, even at 11 GB/s. In the run at 20 GB/s, the median frame was on its worker after 0.5 s, but **no reader asked for it until 4.5 s.**
We found the likely cause by reading. Among more than 64 nodes, readers begin with a window of 8 frames. It grows with the input that all sources have had acknowledged, so one source with a slow start keeps every node idle.

## The profile

In cores of a machine's four, at the median, calm on the first set:

| GB/s | node | source | tunnel and kernel | stolen | idle | packets sent a second |
|--:|--:|--:|--:|--:|--:|--:|
| 22 | 0.84 | 0.34 | 1.2 | 0.19 | 1.44 | 5,700 |
| 28 | 0.99 | 0.41 | 1.3 | 0.27 | 1.01 | 8,500 |

Outside the kernels of the chain, no function of ours took over 2% of a machine. A node that was only a home took 0.35 of a core. The leader took 0.3 to 0.5, and its machine's tunnel about one more.
A block takes about 18 packets, of which six carry samples. Cost follows packets more closely than bytes.

## What a rerun needs, most important first

1. A window that opens with the input that has begun to arrive (`next_window` in `progress/watermarks.rs`). Until then, let the rate rise with `load.steps`.
2. The branch `look-ahead`, timed with and without on one set. Trace which request a late task waits for, since the present trace cannot tell.
3. A bid from a worker that still waits for input. It makes none, so its spare was asked only after 1.5 to 2 s. [That guess was wrong.](tail-delay.md#wrong-guesses)
4. Machines ranked by stolen time as well as by raw TCP. One with 2.4 cores stolen kept three antennas through all of the second set.
5. Fewer packets for each block, and a cheaper home.
6. Better machines for 40 GB/s. It puts 38 GB/s on the wire, which is 81% of what the better set carried with nothing else to do.
7. A start that is agreed after submitting. Each run waited half a minute for it.

## Wrong guesses

- That raw TCP would be as on 24 machines, where a machine sent about 300 MB/s.
- That sources would be the limit at every rate. At 16 GB/s the delay was our own.
- That four connections measure a link. A machine that sent 25 MB/s and received 117 over four later took 190 from the sources. `raw_tcp.py` now uses sixteen.
- That grants cost more packets than they are worth here. Without them the links collapsed.

## The third set: the questions, written before the machines were borrowed

The model says that the mends for the slow start, late look-ahead and slow gathering bring p99 delay under 2 s. Its losses and slow paths are guessed.

1. What is the highest rate that 200 real machines hold under drift for three minutes, with nothing refused and p99 delay under 2 s?
2. Do switches at 70% of it, and one behind a backlog, stall for at most 500 ms?
3. Where is the limit?

## The third set

1. **14 GB/s.** At 15, p99 delay was over the limit by a millisecond.
2. Five switches at 10.5 GB/s stalled for at most 459 ms. **The one behind 2 TB stalled for 4.6 s.**
3. Under drift they kept up with 24 GB/s for 12 s, and fell behind at 26. That is half of their raw TCP. No calm run looked for the limit.

The method was as above, so **the machines differ, their tunnels use their own cores, and the samples were made on them.** The build had all of [the mends](tail-delay.md), and no rehearsals. Faults and gateways were not tried.
Raw TCP was 50.5 GB/s in all. A machine sent 142 to 470 MB/s, and the median one 232. Machines were now ranked by stolen time and by the speed of their cores too. 140 got three antennas, 46 two and 14 none.
The warm-up was 10 s, in which `load.steps` gave 0.4, 0.6 and 0.8 of the rate until 3, 5 and 7 s. The runs shared one seed, and are listed in their order. The nodes were restarted before each, but for the third.

| job | GB/s | seconds after warm-up | median, p99, worst delay | outcome |
|---|--:|--:|--:|---|
| drift, 2 GB/s more every 12 s | 10 to 28 | 100 | 1.50, 5.45, 6.80 s | acknowledgements took over 2 s from 26 GB/s on; stopped |
| drift | 20 | 113 | 1.36, 2.26, 3.10 s | stopped once p99 could not be met. The judge counts 22 MB as refused, though no acknowledgement that came took over 1.6 s |
| drift, with no restart | 18 | 5 | 2.67, 3.78, 3.87 s | began 3.5 s late, and was stopped; see [why](tail-delay.md#what-is-left) |
| drift | 18 | 180 | 1.27, 2.55, 3.42 s | nothing refused |
| drift | 15 | 180 | 0.93, 2.001, 3.33 s | nothing refused |
| drift | **14** | 180 | 0.69, 1.27, 1.79 s | **sustained** |
| calm, five switches | 10.5 | 40 | 0.40, 0.66, 0.83 s | stalls of 152 to 459 ms, and slips of 228 to 392. With no switch, stalls reached 248 ms |
| calm, one switch behind a backlog | 18 | 130 | | see below |

Every output that came, in all eight runs, matched a run in one process. That is 312,088 at 14 GB/s, of which 56 were also given to the plain reference. The frames beside the cuts were not. Peak memory was 5.2 of 8 GB, and 6.3 with the backlog.

**Delay fell more from 15 to 14 GB/s than the rate explains,** and 20 did better than 18. Stolen time at the median fell from 0.10 to 0.04 of a core over these twenty minutes, so the neighbours probably grew quieter.
One long stall also decides a p99. So the highest rate that holds is not known to better than a few GB/s.

| GB/s | node | source | tunnel and kernel | stolen | idle | packets sent a second | sent again | timeouts |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 14 | 0.51 | 0.24 | 0.9 | 0.04 | 2.32 | 3,200 | 35 | under 1 |
| 20 | 0.79 | 0.30 | 1.2 | 0.10 | 1.65 | 5,200 | 80 | 1 |

Those are medians, and the first five are cores. Nearly every packet that was sent again was a probe, which the receiver reported as a duplicate. The tunnels delay packets, and hardly lose any. The leader took 0.5 to 0.6 of a core.

### The backlog

The readers were paused from 8 to 120 s, which left 2.0 TB. The switch was asked for at 124 s, committed within half a second, and done at 133 s.
Output was already uneven before it, with a gap of 1.3 s. The gap of 4.6 s lay between 131 and 136 s, so the old plan was retired within it. We have not traced it.

Acknowledgements took up to 4.1 s near the deepest point, and 17 GB of 2.4 TB came too late. While input went on, the backlog did not shrink. Once the input had ended, output ran at 49 GB/s, and we stopped the run with 0.8 TB unread.
So these machines can compute the whole telescope, and it is taking the input in that limits them.

### What is left

1. Half of raw TCP is the limit, with over a third of the cores idle. Fewer packets for each block is still the likeliest gain.
2. The stall behind a backlog, and the bad start of a second run.
3. Submitting takes 13 to 28 s, while the tables spread. The start is now agreed after that, so no run was lost to it.

## The fourth and fifth sets: the questions, written before the machines were borrowed

The fourth set is 24 machines of 4 cores and a few small ones, for about ten minutes. Each has the load of one of the 200.

1. Why does computing take 5.0 core-seconds a GB on these machines, when a quiet core needs 2.1? Their processors are not ours, so only they can say.
2. What else do a node and a source spend there, by function, and do the scripts work on separate hosts?

The fifth is 200 machines, once the dealer steers by queues and sources send the look-ahead. Sixty machines could not tell the designs apart, and the lab's links cost no processor time.

3. What rate holds under drift, beside raw TCP, c374c22e and the probe on the same set?
4. Where does the time go at that rate, and why are the last frames last?

The sixth is 200 machines again, with the build that has the mends from the fifth. Its questions are the same, and also:

5. Do guarded switches stall at that size?

[Where the time goes](where-the-time-goes.md) has the answers.

## The seventh set and those after it: the questions, written before the machines were borrowed

Six small machines first try the scripts for a few minutes. Stolen cores, and tunnels that cost processor time, exist only on the large sets.

1. If a weak machine only sends its samples, and neither stores nor computes, what rate holds with sources that stay?
2. What rate holds when sources move, and how many move in a minute?
3. Of the 0.7 cores that the tunnel and the kernel take, how much goes to small packets?
4. Are sound plans kept at that size, and does a switch behind 2 TB stall?
5. While one slice is late, takeovers rise sevenfold and load every link. Do readers cause that by hedging, and is the delay lower if they do not? The model does not show it.

[Sources that move](moving-sources-at-scale.md) has the answers, and [the cost of a block](block-cost.md) that of the third.

## The last sets: the questions, written before the machines were borrowed

A dozen small machines first try the scripts. Cores ran out near 30 GB/s on 200 machines of 4, and the probe at our cost held 34.

1. Do 200 machines of 8 cores hold 40 GB/s for three minutes, and what stops them if not?
2. What do 200 of 4 hold with the last build, beside raw TCP, c374c22e and the probe?
3. At 85% of that, what do a power cut, a link cut to a fifth and a lost machine cost, second by second?
4. Do switches still stall there, with and without a backlog?
