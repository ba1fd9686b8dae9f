# Against Apache Flink

How much of retune's speed is its own, and how much would any good stream runtime give with the same kernels?
`bench/flink/run.sh` runs the standard chain on Flink 2.3.0 and on retune, in turn, on the same cores. It needs a JDK
and about 75 GB of memory, and fetches the jars. It is no part of the tests.

## Results with fa54d313

**One pair of runs gives 1.41, and the goal is 2.** The machine was a Zen 3 as below, and [its host was busy](block-cost.md#every-aim-and-how-it-ended) in the first round and far more in the third.
Flat out, retune carried 133 MB/s a core at 6.79 core-seconds a GB, and Flink with `slow-flush` 94 at 9.29. The kernels take about 4.6, so a runtime that cost nothing would carry 200 on each of 13 cores, which is 2.1 times.

In the first and third rounds, retune's run flat out failed the benchmark's checks, and our script cut off which promise was broken. Of six more runs, five broke only the promise on stalls, [when the tuner tried a plan](block-cost.md#flat-out-on-twelve-nodes), and every output of all six was exact.

| seconds, at 650, 611 and 650 MB/s | Flink | retune |
|---|---|---|
| median delay | 1.45, 0.90, 14.34 | 0.45, 0.46, 0.75 |
| stall while nothing happens | 0.71, 0.62, 2.47 | 0.04, 0.03, 0.43 |
| stall, a node leaves | 1.09, 1.41, 2.89 | 0.09, 0.27, 0.33 |
| stall, it returns | 1.20, 1.31, 2.51 | 0.04, 0.06, 0.38 |
| stall, a kill | 1.06, 1.90, 2.27 | 0.05, 0.09, 0.42 |
| worst delay after the kill | 1.86, 2.38, 15.52 | 0.49, 0.56, 1.25 |

All outputs of those runs were right.

## Results with the filter bank along time

**The goal was twice Flink's rate, and we have 1.31 times.** This is debbeb6f, on a quiet 32-core AMD EPYC (Zen 3, without AVX-512). These two commands took turns three times:

```
bench/flink/run.sh --rounds 1 --warm-up 15 --hold 20 --systems flink+wide-drift,flink+slow-flush --trials rate
bench/flink/run.sh --rounds 1 --warm-up 15 --hold 20
```

The two variants are those that had beaten our settings for Flink in single runs. All of retune's outputs and all 6,401 of Flink's were right.

| flat out | MB/s a core, over 13 | our median over it | core-s a GB | the same for sources and consumer |
|---|---|--:|---|---|
| retune | 146, 138, 140 | | 6.38, 6.77, 6.66 | 1.97, 2.16, 2.10 |
| Flink with `slow-flush` | 112, 107, 96 | **1.31** | 8.05, 8.62, 9.20 | 0.99, 1.09, 1.13 |
| Flink | 107, 101, 86 | 1.39 | 8.44, 8.63, 10.04 | 1.10, 1.13, 1.18 |
| Flink with `wide-drift` | 87, 99, 93 | 1.51 | 9.83, 9.02, 9.73 | 1.21, 1.11, 1.20 |

`slow-flush` won every round, so the manual compares with it. The warm-up is 5 s longer than the default, which may have helped the JVM.

**On this processor no runtime can reach the goal.** The kernels, which both systems share, take [about 5.5 core-seconds a GB](lanes-along-time.md) with full-range weights, and somewhat less with these.
Even at 5, a runtime that cost nothing would carry 185 MB/s on each of 13 cores, which is 1.7 times Flink's rate. Faster kernels would raise the ratio, but no processor with AVX-512 was timed.
Counting sources and the consumer too, retune takes 8.8 core-seconds a GB and Flink 9.7, but Flink stores nothing.

The events came at 694, 658 and 560 MB/s, which was half of Flink's rate in that round. Times are seconds.

| | Flink | retune | ratio | aim |
|---|---|---|--:|---|
| median delay | 0.73, 1.10, 0.69 | 0.48, 0.47, 0.50 | 0.66 | |
| stall while nothing happens | 0.36, 0.47, 0.29 | 0.08, 0.08, 0.04 | 0.22 | |
| stall, a node leaves | 0.99, 1.46, 1.17 | 0.31, 0.07, 0.08 | **0.07** | 0.1: met |
| stall, it returns | 0.86, 1.22, 1.04 | 0.12, 0.06, 0.03 | **0.06** | 0.1: met |
| stall, a kill | 0.99, 0.90, 1.25 | 0.25, 0.05, 0.34 | **0.25** | 0.1: missed |
| worst delay after the kill | 1.97, 1.66, 1.72 | 0.73, 0.53, 0.85 | 0.42 | |
| at commit: a node leaves | 0.98, 1.69, 1.23 | | 0.07 | |
| at commit: a kill | 1.36, 1.24, 2.32 | | 0.18 | |

## Results after dealing late

The same command and kind of machine as below, at fbb7b77. All of retune's outputs and all 1,840 of Flink's were right. The events came at 573 MB/s.

| | Flink | retune | ratio | aim |
|---|---|---|--:|---|
| MB/s a core, over 13 | 55, 102, 88 | 109, 137, 128 | **1.45** | over 1: met |
| core-s a GB | 16.2, 8.9, 10.1 | 7.8, 6.5, 6.8 | 0.68 | |
| core-s a GB of sources and consumer | 1.6, 1.1, 1.2 | 2.4, 2.2, 2.5 | 2.08 | |
| median delay | 0.62, 0.87, 1.72 | 0.49, 0.49, 0.50 | 0.57 | |
| stall while nothing happens | 0.14, 0.29, 1.16 | 0.07, 0.04, 0.11 | 0.24 | |
| stall, a node leaves | 0.86, 1.01, 2.68 | 0.48, 0.05, 0.40 | **0.40** | 0.1: missed |
| stall, it returns | 1.13, 0.98, 1.29 | 0.04, 0.07, 0.09 | **0.06** | 0.1: met |
| stall, a kill | 1.13, 1.09, 1.14 | 0.10, 0.22, 0.23 | **0.20** | 0.1: missed |
| worst delay after the kill | 1.80, 2.06, 2.46 | 0.63, 0.75, 0.74 | 0.36 | |
| at commit: a node leaves | 1.47, 1.30, 2.76 | | 0.27 | |
| at commit: a kill | 2.39, 2.64, 1.54 | | 0.09 | |

Both systems' rates varied from round to round, and the best against the best is 1.34. Our stall when a node leaves is longer than it was, and we have not traced why.

## The first results

`bench/flink/run.sh --warm-up 8 --hold 15` at d3f0f21, on a quiet 32-core AMD EPYC without AVX-512: three runs each,
alternately. All of retune's outputs and all 1,451 of Flink's were right. The events came at 427 MB/s. Times are seconds,
and a ratio is our median over Flink's.

| | Flink | retune | ratio | aim |
|---|---|---|--:|---|
| MB/s a core, over 13 | 70, 64, 66 | 99, 93, 105 | **1.51** | over 1: met |
| core-s a GB | 13.1, 14.3, 14.2 | 9.0, 9.5, 8.6 | 0.63 | |
| core-s a GB of sources and consumer | 1.3, 1.5, 1.5 | 1.8, 2.1, 1.9 | 1.28 | |
| median delay | 0.75, 0.85, 0.74 | 0.60, 0.58, 0.58 | 0.78 | |
| stall while nothing happens | 0.34, 0.49, 0.43 | 0.14, 0.08, 0.12 | 0.27 | |
| stall, a node leaves | 1.11, 1.33, 0.89 | 0.26, 0.15, 0.10 | **0.13** | 0.1: missed |
| stall, it returns | 1.14, 1.14, 1.25 | 0.15, 0.09, 0.08 | **0.08** | 0.1: met |
| stall, a kill: the time to resume | 1.20, 1.09, 1.19 | 0.18, 0.12, 0.19 | **0.15** | 0.1: missed |
| worst delay after the kill | 1.81, 1.83, 1.91 | 0.75, 0.69, 0.74 | 0.40 | |
| at commit: a node leaves | 2.10, 1.33, 1.73 | | 0.09 | |
| at commit: it returns | 1.32, 1.44, 1.36 | | 0.07 | |
| at commit: a kill | 2.07, 2.63, 1.65 | | 0.09 | |
| at commit: nothing happens | 1.49, 1.53, 1.56 | | 0.08 | |

Our stalls in the events are hardly longer than those with no event, which come from putting twelve nodes' outputs in
order. That is what keeps us from a tenth of a Flink that is tuned to restart in a second. Counted at commit we are under
a tenth, but that is mostly its wait for a checkpoint. Neither system's delay passed 2 s after the kill, before commit.

**Take the rate's ratio as 1.1 to 1.5.** Flink's rate varies a good deal, and its settings were chosen with 6 workers.

- On the same machine, one later run of each variant gave 77 MB/s a core with `wide-drift`, 69 with `slow-flush` and 63
  with `1mb`. Against the best the ratio is 1.29. Those were not repeated, so the settings stayed as they were.
- On a shared Xeon with AVX-512 and 12 workers, retune gave 219 in one run. Flink gave 108 and 180 in two, 202 with
  `slow-flush`, 166 with `1mb` and 109 with `wide-drift`. With 6 workers it was 247 against 184 and 200.
- The runs are short. Fifteen seconds after a warm-up of eight may still include some of the JVM's compiling. We did not
  profile Flink to see where its time goes. The command's defaults are 10 and 60.

## What is the same, and what is not

Both have 12 workers held to a core each, one more core for control, the 16 uneven sources of the main job, and one
consumer. Flink calls our generator and our fused kernel through JNI, in the same kind of memory, and deals frames to
its workers in turn, as our plan does. Every output of both is hashed and compared with the checker's. Flink's replays
are checked too, and none may be committed twice.

Where the two differ, Flink has the advantage:

- **It stores no input.** Its source is a generator that can be replayed, so a sample crosses the network once.
  Ours crosses twice, and is written on two nodes. Data folders and Flink's checkpoints are both in memory.
- Its source threads, and those that serialise and send for them, run on the clients' cores and are not counted.
- Its times are from when an output *first arrives*, before it is committed. A consumer that wants each output once, as
  ours gives it, would wait for the commit; those rows are marked.
- Its kernels, with their 256 MiB of weights, outlive restarts of the job, and its JVMs are warm.
- Heartbeats are 200 ms apart and one failure is enough. Restart delays, cool-downs and stabilisation times are nearly
  or wholly zero. The default heartbeat is 10 s.
- Its checkpoint interval is chosen for each trial: 5 s for the rate, 0.5 s for the events. We have one setting for both.

One thing is against it. Its sources live in its workers, so a kill takes some of them with it. But Flink restarts
every task of a shuffle in any case.

*Rate* is flat out for both, with no limit on delay, so it is not the sustained rate of
[docs/benchmarks.md](../docs/benchmarks.md). The *events* come at half of the slower system's rate: the work leaves one
node, returns to it, and then a node is killed for good. Flink rescales with its adaptive scheduler, just after a
checkpoint; retune drains the node. One function turns both systems' times of arrival into figures.

## Finding Flink's best case

These are single runs with 6 workers, on a shared Xeon with AVX-512. Each loser is a variant in
[flink.toml](../bench/flink/flink.toml), as in `run.sh --systems flink,flink+32kb`.

| rate | MB/s a core | core-s a GB |
|---|--:|--:|
| **network segments of 2 MB, records of 128 KB** (two runs) | 184, 200 | 4.8, 4.5 |
| segments of 4 MB | 165 | 5.1 |
| the default segments of 32 KB, records of 8 KB | 106 | 8.2 |
| corner turn: sources channelize on the workers' cores, which then pay for the generator too | 79 | 10.4 |

| events; seconds | rate, MB/s | stall: out, in, kill | worst delay after the kill |
|---|--:|---|--:|
| **a checkpoint every 0.5 s, with a pause of 0.5 s** | 640 | 0.6, 0.4, 0.7 | 1.0 |
| no pause | 640 | 0.7, 0.6, 0.6 | 1.0 |
| no pause, unaligned checkpoints | 640 | 0.8, 1.1, 0.9 | 2.2 |
| with the pause | 750 | | 2.3 |
| no pause | 750 | | 6.0 |
| sources within 2 frames of each other, not 8: with the pause, and without | 750 | | 3.0, 5.5 |

The first guess was that the more checkpoints, the better Flink would recover, and that 60% of its rate would leave it
room. At 750 MB/s it then fell behind and stayed there. The likely cause is that half-gathered frames are its state, so
a backlog makes each checkpoint dearer. Hence the pause, which its documentation advises, and the lower load.
