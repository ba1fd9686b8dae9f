# Holding the rate while nodes drift

## The problem

The main job's twelve nodes have 10.6 cores' worth on average and 9.2 at the least. At 3.4 core-seconds a GB that allows
about 3 GB/s. The first version collapsed at 2.2 GB/s on the Xeon, with delay growing to 45 s. On a processor with only AVX2 it
held no rate at all, however low: p99 delay was 2.4 s in most trials. So the limit was not capacity. Output is in order, and a few
frames that sat on slow nodes set the delay of all the others.

We had not seen how slow a slow node is. Receiving and storing come first, and at an even share they take a third of a core.
A node at 0.3 speed therefore has almost nothing left, and a task of 140 ms takes it two seconds, not half of one.

## A model, to see it without noise

A real trial takes two minutes and 60 GB of memory, and on a shared machine it shows the neighbours as much as the change. So
[a model](../crates/sim/examples/drift) runs the production state machines against processors that are only arithmetic, with
costs from a profile. A trial takes four seconds, and `--records` keeps what `bench/late-outputs.py` needs. Every figure in
this section is the model's, and is no result. [performance.md](../docs/performance.md) has the real ones.

    cargo run --release -p retune-sim --example drift -- scenarios/main.toml --rates 2.6,2.87 --seeds 16

| step | seeds that held |
|---|---|
| at first: a holder keeps a task until it has taken five times its processor time | 5 of 6 at 1.8 GB/s, 1 of 6 at 2.2 |
| claims say when the task will be done, judged by how long the last ones took | 3 of 8 at 2.4 |
| speed is sampled while a task runs, shares follow two samples, slow nodes are never paired | 7 of 8 at 2.6, 1 of 8 at 2.8 |
| a spare task is taken just before the core is free, and no core waits for one | 13 of 16 at 2.8 |
| the pace comes from the part of a core that the worker is getting | 13 of 16 at 2.87 |
| a slowdown is told from a burst of input, and a node that is stolen from goes on measuring | 14 of 16 at 2.87; at 2.6 all, with a p99 of 1.3 s |

The search chain holds 2.7 GB/s in 8 of 8. With the tuner off, the last version holds 1.8 GB/s in 5 of 8. So neither half is enough alone: stealing covers the second that shares
take to follow, and shares keep a slow node's ingress from queueing.

With arithmetic 3.6 times slower, as with the first AVX2 kernels, no seed held even 0.6 GB/s until the pace came from the worker's
part of the core. Now 16 of 16 hold 0.8 and 10 of 16 hold 0.9, where the mean capacity is 1.19.

**The model is too kind.** The real cluster sustained 2.36 GB/s. Its GB costs 3.68 core-seconds and not 3.43, which explains 0.2 of the
0.5 GB/s between them. We have not explained the rest: real output still stalls for over a second just after a node slows down.

## The design

- **Every word between a frame's three candidates carries the speaker's pace,** and a claim says what is left. A free core takes the
  oldest task, unless another would otherwise be half a second later than its neighbours. Then it steals that one.
- **A slow node takes its youngest task,** which can best afford the wait, and leaves the old ones to its partners.
- **A taken task whose look-ahead has not come in 200 ms is given back,** in so many words. On full links it used to be held for 700 ms
  and a lease, and then passed to the third candidate, who did the same. In the model of 64 nodes on uneven links, p99 delay went from
  1.5 to 2.7 s in four seeds to 1.0 to 1.1 s. The main job's did not change (1.62 and 1.65 s at 2.8 GB/s).
- **The third candidate may fetch a whole frame** when both holders are late, for at most 8% of its tasks.
- **Shares follow within a second,** since they cost no switch. A node that swings is followed only while capacity is tight.
- **Shares are as even as the processors allow.** On real machines the links were the limit, and shares by processor speed choked
  the links of the quickest nodes.
- **A node that would take over 0.6 s for a task gets less than its speed suggests,** as its work would be stolen anyway.

## What failed

Mean p99 delay over 16 seeds, against the version of the moment.

| idea | result |
|---|---|
| let slow nodes hold more than their share, since holding is not urgent (speed to the power 0.85) | 2.27 s against 2.11 |
| mend shares at an error of 1.25 and not 1.5 | 2.11 s against 1.95; we think because each new ring starts afresh, and unevenly |
| steal sooner (a slack of 315 ms) | 2.21 s against 2.07, with more traffic |
| follow the worker's part of the core with a memory of 150 ms | 2.82 s against 2.07; a burst of input looks like a slowdown, and see below |
| keep a core idle for 25 ms while a taken task's look-ahead arrives | 2.02 s against 1.95 |
| on noisy processors (`--noise 0.4`), steal only for a gain of half again | 2.04 s against 1.94 |
| sources pass a late node over twice as soon | no gain, and 1% more traffic |

**The wrong guess that cost most:** twice a better estimate of a slowdown made everything worse (3.67 s against 1.89), and we blamed false
alarms. The cause was the opposite. A node that admitted to being slow lost its tasks at once, ran nothing, and so was never seen to
recover. It now goes on with a stolen task for half a second if it has nothing else to do. That raised repeated work from 0.2% to 1.2%.

## What is left

Single late frames still decide a search, well below what the processors allow. With one seed on the Xeon, 2.96 GB/s failed only by its trend, and then 2.82 and 2.56
each failed by a p99 just over 2 s. The model holds that seed at 2.56 with 1.36 s. We traced a real run of it (`RETUNE_LOG=info,retune_protocol::node::work=trace`):

- **Frame 1971** began on a node at a pace of 0.24 s, which then dropped to 0.3 speed. It took 1.6 s, and its other holder, at a pace of 0.22 s, never stole it.
- **Frame 1024** began on a slow node that expected to take 0.83 s, and took 1.84. Nobody stole that either.

We took a claim's time left to be too hopeful on a slow node, whose worker may get less than the fifth of its core that `pace.rs` assumes. **That cure lost.**
With the pace taken from what the worker had really had, the model's mean p99 went from 1.94 to 2.10 s, and three pairs of real runs on the EPYC, at 1.3 GB/s, gave:

| p99 delay, by seed | 8301 | 8302 | 8303 |
|---|--:|--:|--:|
| as it is | 4.71 s | 2.60 s | 3.44 s |
| by what the worker had | 4.39 s | 6.31 s | 4.92 s |

Their traces also mend our reading of that machine. At 1.3 GB/s it is simply full: a task takes 0.5 s on a sound node, and the late frames had waited one to three seconds for a core,
along with all their neighbours. No rule for stealing will raise that; only cheaper arithmetic would. In a queue, tasks also went back and forth between holders, and 4 to 5% of the work was repeated.
A node that has lost a task now lets it be for half a second, which changed nothing in the model. Letting both holders run a task that is over a second old has not been tried.

## Processor time

A profile of a node with its folder in memory: 58% arithmetic, 13% receiving, 18% writing, 5% checksums.

- **Summing a body in stretches of 256 KiB as it arrives,** while they are in cache, took checksums from 4.6% to 0.8%.
- **Writing** is a copy only when the folder is in memory. Mapping the file might halve that, but would help no real installation.
- **Memory is touched before a run's input comes,** and so is a folder in memory. In a virtual machine a first touch costs far more than
  the copy, so a cold node built a backlog, which needed more fresh memory still.
- **Doing the same to a real disk was a mistake.** Twelve nodes wrote 18 GB of zeros, which put the start off by 9 s. In two of four runs of the
  main job on the EPYC the disk then stalled, and delay reached 9 and 12 s. It did in neither of two runs without.
