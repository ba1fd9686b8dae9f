# Where late outputs lost their time

2027-01-05. We traced the slowest outputs of the main job, and most were late because of faults in dealing, not because units are long.
Those are mended. A late task is now noticed sooner, and the frame's spare may take it over. Frames stay at 64 MiB,
since halving them costs 15 to 27% more processor time.

## The problem

Under drift, p99 delay was 1.6 to 2.7 s at 0.75 of the undisturbed rate, where the target is 1 s. One frame takes 1.5 s of an AVX2 core
at 0.3 speed, so we expected to need shorter units. Nobody had looked at a late frame.

`bench/late-outputs.py` does that. It charges each late output to the frame that held it up, and divides that frame's time among source, grant,
link, disk, second copy, standing by, fetching, queue and compute. It reads real trials, and those of the model of drift (`--records`).

    RETUNE_LOG=info,timeline=trace retune bench scenarios/main.toml --in-memory --rate 1.6GB/s --records DIR
    bench/late-outputs.py DIR/trial0 --stories 3

## What it found

1. **The dealer could not see the processors' queues.** At two thirds of the flat-out rate the *median* frame queued for 346 ms, while some nodes idled and the dealer
   expected no queue at all. A node told consumers from other nodes by their right. Without credentials everybody is a member, so a consumer's requests counted
   as replay, which is left out of the queue that a node reports. The simulator gave its consumers the right to read, and so never saw it.
2. **Slow nodes were dealt frames while quick ones idled.** A node earns credit while it gets no frame, so that a slow link is tried again. After six seconds the credit
   put its time to store a frame so far in the past that all other nodes looked late. Also, a node with a slow processor measures that by itself, and needs no trial.
3. **A slowdown or a pause took 0.3 s or more to notice.** Speed was read every 50 ms and averaged over 80, and bids came after a quarter of the time that they named. A bid
   also left out the frames that were dealt to the node and had yet to arrive, which cost a slow node a quarter of a second.
4. **With one holder slow and the other paused, a frame took 2.5 s.** The spare was asked, but the slow holder left the sending of the frame to the paused one, whose
   silence nobody was watching.

## The design

- Speed is read at every tick and averaged over 40 ms. Bids come twice as often, and a bidder that misses one is taken to have stopped.
- A task is taken over for a gain of 75 ms. Its first runner goes on while it has nothing else to do, so a wrong bid costs work and not time.
- **The spare bids too,** with the time that its link needs to fetch the frame. The second holder is by construction busy with the frame before, so the dealer picks as spare a node that
  will be free. A spare with a queue of its own fetches nothing: without that rule, an overloaded cluster moved a fifth to a third of its frames.
- Frames are dealt 50 ms and one frame later than they were.

## Options, in the model

`cargo run --release -p retune-sim --example drift -- scenarios/main.toml --kernels 2.5 --noise 0.05 --rates 0.92,1.15 --seeds 6` is like the EPYC with AVX2, at
0.6 and 0.75 of its undisturbed rate. Its figures are no results, and a mean of six seeds is good to about 0.04 s. The first two rows and the last had three seeds.

| | mean p99 at 0.6 | at 0.75 | repeated work |
|---|--:|--:|--:|
| as it was | 1.03 s | 1.34 s | 0.4% |
| the dealer sees queues | 1.05 | 1.16 | 0.4% |
| and no trials of slow nodes, quicker notice, one frame later | 0.92 | 0.98 | 0.4% |
| and the spare bids | 0.92 | 1.02 | 0.5% |
| all of the design (**taken**) | 0.90 | 0.94 | 1.0% |
| the same, but only holders bid | 0.89 | 0.92 | 0.7% |
| the same, with a gain of 30 ms for 75 | 0.84 | 0.95 | 1.3% |
| as it was, with frames half as long and 6% more arithmetic | 0.71 | 0.87 | 0.2% |

The spare's bids do nothing for the usual p99. We kept them for the rare frame whose holders are both in trouble. In the one that we traced,
the consumer turned to the spare only after a second, and that run had a p99 of 1.88 s.

**Shorter frames lost on cost.** Flat out on 18 cores of a Zen 5 machine whose other cores were busy, one short run each:

| core-seconds a GB | 64 spectra in a frame | 32 (`-D integrate=32`) |
|---|--:|--:|
| AVX2 | 4.35 | 4.99 |
| AVX-512 | 2.02 | 2.57 |

That is the least that half frames would cost, since it leaves out the partial sums and their totals. Every frame reads all the weights and seven spectra of look-ahead, however short it is.
The sustained rate is the figure that matters most, so the default stays. Whoever wants the lower delay can integrate 32 spectra.

**Both holders sharing each task** was weighed and not built. Each would run the whole filter bank, which adds a fifth to the work. And a node holds two frames in a row, so it
would compute two halves in place of one whole, and finish no sooner.

## On the real product

**The targets are still missed.** On the EPYC with AVX2, with one trial for each of three seeds:

| case | rate, MB/s | median delay, s | p99, s | core-seconds a GB |
|---|--:|---|---|---|
| 0.6 of the undisturbed rate | 1,042 | 0.50, 0.60, 0.61 | 0.87, 1.02, 1.15 | 6.8, 7.4, 7.5 |
| 0.75 | 1,303 | 0.75, 0.90, 1.48 | 1.88, 3.06, 2.39 | 7.3, 7.4, 8.0 |
| 0.78, last of all, with a fourth seed | 1,358 | 0.59 | 1.13 | 6.6 |
| `main-wide.toml` at 0.6 | 1,530 | 0.20, 0.20, 0.20 | 0.48, 0.45, 0.45 | 7.5, 7.4, 7.6 |

The rates were fixed from a flat-out run that cost 6.5 core-seconds a GB, and the host was slower than that for most of the next half hour. When all four drifting nodes are at their slowest,
0.75 leaves 7% to spare, so a host that is an eighth slower has a backlog. We take that for the cause of the second row, but did not trace those runs.

On the Zen 5 machine with `RETUNE_KERNELS=avx2`, at 1,612 MB/s and with one seed, the median and p99 were 0.70 and 1.16 s before, and 0.43 and 0.93 s with nearly the final design, but only holders bidding.
The run in which spares bid too had 0.74 and 4.26 s. Other processes had taken about four of its nodes' cores for half the run, and it is where we saw spares move frames about.

## What is left

A frame is computed whole by one core, and a task that is interrupted starts again elsewhere. On the EPYC an undisturbed frame takes 0.45 s from due to delivered, and an interrupted one about
twice that. The scenario interrupts a dozen tasks in a minute. So a p99 of 0.7 s is out of reach on that processor with frames of this length.

An output also waits for the whole next frame, of which it needs only the first seven spectra. On wide nodes that is a third of the median delay: 52 of 155 ms in a trace at 1.3 GB/s.
Starting frames seven spectra later would remove it, but the grid of frames is assumed in the marks, the clients and the gateway.
