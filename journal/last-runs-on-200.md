# The last runs on 200 machines

**200 machines of 4 Zen 3 cores sustained 19 GB/s for three minutes.** That is about 0.6 of what the probe held there at our processor cost. Release 0.2 just missed at 16, so we are far from twice its rate. Eight cores did not help.

[The questions](two-hundred-machines.md#the-last-sets-the-questions-written-before-the-machines-were-borrowed) were written first, and the method is [as before](where-the-time-goes.md#method), with 10 s of warm-up.
**The machines differ, their tunnels use their own cores, and the samples were made on them.** Each row is one run on fresh nodes. The build was d2fc5b8f. [Late blocks](late-blocks.md) has five short runs on another set, which rejected three cures.

## Four cores

The set was Zen 3, the first with AVX2 only. Raw TCP carried 55 and 58 GB/s, and neighbours stole 0.15 to 0.23 of a core. Every output matched a run in one process.

| job | GB/s | seconds | median, p99 delay | moves | acknowledged too late | core-seconds a GB: nodes, clients |
|---|--:|--:|--:|--:|--:|--:|
| drift | 22 | 180 | 0.97, 2.06 s | 31 | 13 MB | 9.4, 2.1 |
| drift | 19 | 180 | 0.86, 1.75 s | 12 | 0 | 9.5, 2.2 |
| c374c22e, with the second row's seed | 16 | 60 | 1.19, 2.09 s | | 0 | 11.6, 3.4 |
| drift and three faults | 16 | 70 | 0.87, 3.28 s | 13 | 353 MB | 9.8, 2.4 |
| calm, five switches | 18 | 36 | 0.63, 1.63 s | 7 | 0 | 9.9, 2.4 |
| calm, one switch behind 2 TB | 18 | 145 | | 57 | 433 GB | |

The probe, with `burn=8.8 pack=.95`, had a p99 of 1.71, 1.73 and 1.93 s at 22, 27 and 32 GB/s, for 12 s each, and refused nothing. Steps so short flatter it beside our three minutes.

At 22 GB/s 1.6 of a machine's four cores were idle. We did not run with sources that stay, so the rate at which they need not move is not known. At 19 GB/s four moved in a minute.

### Faults

Each struck a machine that had begun with three antennas. The cells have the worst delay in each second, from the second of the fault.

| second | fault | delay, s |
|--:|---|---|
| 22 | a power cut | 2.7, 2.8, 2.4, 1.7, 1.6, 1.8 |
| 37 to 52 | its link is cut to a fifth, 64 MB/s | 1.6, 2.7, 2.2, 1.8, 1.2, 0.9, and under 2 to the end |
| 64 | it is cut off in silence, with its source, until the input has ended | 0.9, 3.5, 3.6, 2.9, 2.9, 1.9, 1.1 |

The aim was under 2 s throughout, with nothing refused. Outside those seconds, the worst delay was 1.9 s.

### Switches

The five stalled for 952, 269, 644, 656 and 401 ms. One stretch with no switch had 723. So at this size output has gaps of over 500 ms in any case, and one run cannot say what a switch adds.

### The backlog

The readers were paused from 8 to 128 s, and the backlog reached 2.1 TB. The switch came at 140 s, and stalled for 815 ms, where the run before had 2.1 s. A gap of 2.4 s came at 150 s, with no switch. That stretch is the only control: there was no separate run.
Output ran at 33 GB/s while input, which was catching up, ran at 21, so the backlog shrank, and at over 40 once the input had ended.

No acknowledgement took over 1.8 s until 1.8 TB was held, so [the cure for takeovers](takeover-behind-a-backlog.md) seems to work. From then on they took up to 11.7 s, and more input was late than in the run before, whose backlog was 0.2 TB smaller.
Two packed copies of 1.8 TB are 61% of the disks. We guess that the homes of the widest slices filled first, but have not traced it.

## Eight cores

The set was Zen 4. Raw TCP carried only 45 GB/s, and neighbours stole 1.1 cores. Neither run's outputs were checked, since our script stops a run that is 6 s behind, and then skips the check.

| GB/s | outcome |
|--:|---|
| 40 | It took in about 20 GB/s, and was stopped at second 10, as its warm-up ended. |
| 30 | It kept up until second 105, with a worst delay in each second of 1.3 to 4.3 s. Delay then rose to 8.8 s, and it was stopped at 115 of 130. Slices moved 230 times, and 43 GB was acknowledged too late. |

At 30 GB/s four of the eight cores were idle, and each byte crossed the network once. So 30 was two thirds of raw TCP, and 40 would have been nine tenths.

## Wrong guesses

- That four cores were the limit. They are on the way to 40 GB/s, but late sources and the links come first.
- That a slower processor would hold less. Zen 3 with few cores stolen had the same p99 at 22 GB/s as Zen 4 with half a core stolen.
