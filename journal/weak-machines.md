# A weak machine only sends

**A block now goes to its worker with its home's receipt or with a request to relay it, and a slow machine whose source trails is left to send each byte once.**
That cures a weak machine in the model. **In the lab, earlier builds halved its delay, but the last did not,** and it delivers less under overload. It did not cure 200 machines, where the weakest cannot even send.

## The problem

[On 200 machines](where-the-time-goes.md), a few sources on machines whose cores were stolen set the rate and the delay. Each kept a home that was as slow as itself.
And a block that left without its home's receipt waited at its worker until word of the second copy had gone round by that source.

## The design

1. **One timeout for a home.** It is 0.1 s and twice the usual time, of the home or of the other nodes, whichever is less. So a home that stops or crawls is late, and none is if all disks are slow.
   Its block then goes with a request to relay, and later blocks pass the home over until it has answered. This replaced a timeout for holding a copy, another for the home, and a backoff.
2. **A relay goes unasked,** and its two holders settle the block between them. The source sends one small message for it, where it sent four. A refusal reaches the source at once.
3. **One measure of a source's lateness,** which the placing of slices uses too. The dealer's weights went by the acknowledged prefix, which one slow worker holds back for all.
4. **The dealer spares a weak machine.** It gets no frames and no copies. Its relays go to the previous frame's worker, so it sends no heads either.
5. **A source has about half a second of its own rate in flight,** not counting blocks that later ones have overtaken. It was 256 MiB at any rate.

We did not build the probe's rule of computing on arrival. With the first change, it would save only the relay's round trip.

## What each change gained

The model is `examples/scale.rs` with `--nodes 48 --cores 4 --sources 48 --homes --frames 240 -D antennas=144 -D beams=8 --link 0.3 --seconds 8 --from-start latency=0.015,losses=0.001`,
and with its sources made members. The cells are the median and p99 delay of the second 8 s, for one seed.

| | `weak-host=0.1` | `pauses=2.5` |
|---|--:|--:|
| before | 5.0, 7.1 s | 0.63, 1.01 |
| 1 and 2 | 2.1, 3.5 | 0.65, 0.94 |
| and 4, as in 1e537305 | 2.3, 3.1 | 0.75, 1.05 |
| and 5, with the sparing of 44f1e593 | 0.72, 1.12 | 0.79, 2.32 |

The window alone made no clear difference there. With a limit of 0.1 s, 0.5 s and none, the weak host gave a p99 of 1.07, 1.27 and 2.32 s, and a source that had stopped for 3 s gave 1.46, 1.60 and 1.07.
In the lab's `late-source` it gave 3.7 s against 5.0, in one run each. **So its gain is not established.**

The lab ran development builds on a machine whose load was 40 to 100. Each figure is one run's p99 delay in seconds, and every output matched.

| | `weak-machines` | `full` | `slow-links` |
|---|--:|--:|--:|
| before | 2.82, and input was refused | 0.62 | 0.88, 0.89, 0.95 |
| spare whichever source trails (1e537305) | 1.54 | **7.8, 8.0** | **9.2, 11.2** |
| only if it is twice as late as the median for 0.5 s, with a window of 0.1 s (44f1e593) | 1.60, 1.27 | 0.57 | 1.73, **2.91** |
| and 3, and only with no frame on its way | 1.22 | | 1.86, 2.05, **2.53** |
| at once, but only if its cores are slow | 1.36 | 0.56 | 1.42, **6.13** |
| all of those conditions, and a window of 0.5 s | 1.17 | | 0.90, 1.15 |
| as it is now, with the other changes of that half hour (cb62123b) | **2.84, 6.20, 6.44** | 0.59, 0.59, 0.67 | 0.88, 0.90, 1.05 |

The last row's weak machines [did not recur](late-blocks.md#the-labs-regression). Since the row above, 5f7e8921 was taken out, and a node with no time for a frame came to count as slow. The quota is also close to what a source needs,
which varies with the machine's load, and the first row was not run again beside it. `twice` delivered 180 MB/s with that build, and 203 with the first row's, in one run each.

## What failed

- **Sparing by lateness alone.** Two machines of twelve add 17% to the traffic, and links that are 87% full never recover. A source behind a slow link trails too, and gains almost nothing from relays.
  Slow cores alone were no guide either, since short tasks on a crowded machine are timed badly.
- **A window of 0.1 s** (ed8e1e79). It ran on 200 machines at 26 GB/s. Sources that took a slice over on idle machines stayed a second late for 4 to 6 s, and up to 32 machines were spared, many for that reason.
  We take the window to be the cause, but did not show it. Machines that had lost 2.3 cores stayed 1 to 2 s late although they were spared, so their slices must move.
- **A limit on all of a source's blocks that have set out,** to keep dealing near the acknowledged input. With 1 s and 0.5 s of its rate, `twice` delivered 179 and 175 MB/s, against 197 with none. It was never committed.
- **Sending unasked to a node with no history, and [F66's fix](bugs/F66-slow-blocks-cross-twice.md)** (5f7e8921, taken out in 3c97f7d5). Under a plan that fills the links, the model's latest acknowledgement came after 2.0 s with the first, and 3.0 s with the second.
- **Asking that a node's time for a frame be known.** One that is weak from the start never finishes a frame, and so was never spared.

## What is left

- A source on a machine whose link is full inwards seems to hear its deals late, since the dealer's lead suits the quickest node. We did not trace that.
- In the slowest frames on 200 machines, look-ahead came 0.5 to 2.5 s after the next frame was final. A relay replaces a head only if the previous worker is the second runner.
- Under overload the sources' offers run ahead, and the dealer follows them by seconds ([F68](bugs/F68-a-source-far-ahead.md)).
- A spared machine still votes in juries. Clusters of fewer than six nodes spare none.
