# One crossing on 24 machines

## The questions, written before the machines were borrowed

On one machine every link is loopback, which is nearly free and never queues. So these cannot be answered there:

1. Does keeping a copy at home sustain twice what bccd3e95 does on the same machines, encrypted and on disk?
2. Do grants without offers, and short grants, hold on links that queue and drop? Unasked sending collapsed on such links before.
3. Does 200 MB/s a machine hold with a fifth of the nodes slowed and one killed, when gathering a late frame costs real link time?
4. Where does a machine's processor time go at its limit?

The first sitting left two more, which were written before the second:

5. Why do 168 narrow sources fail at a rate that 24 wide ones hold? Small packets cost far more on these links than on loopback.
6. Why did 280 MB/s offered deliver only 149, and does overload still cost more than a tenth of capacity?

They need enough machines for every node to hear from many senders at once. Earlier figures were taken on 24 of 4 cores, so we use that size, and three small ones for control and readers.

The second set had links too weak for 200 MB/s, so questions 3 and 6 were put to a third.

## The answers

1. **Not twice.** On the third set it sustained 225 MB/s a machine. bccd3e95 sustained 120 and narrowly failed at 140, so the gain is 1.6 to 1.9.
2. Credit and short grants did not collapse, and acknowledgements took about 0.3 s. They were not run without credit, so its own gain is unknown.
3. Nearly. All input was taken and p99 delay was 1.86 s. But delay stepped up by 0.3 s at the kill, which the judge counts as growth, so its verdict is "not held".
4. The tunnels and the kernels take about a core each. The limit is the weakest source's link.
5. One late block made a spare gather a whole frame. That is mended.
6. **Overload still costs 27%.** Quick sources fill the disks ahead of the slowest.

## Method

Each run was made once, with `bench/machines`, encrypted and on disk. All machines were Zen 5, but **they differ**: neighbours steal up to a core, and links vary fivefold.
**Their tunnels use their own cores, and the samples were made on them.** Rates are in MB/s for each of the 24 machines, and costs in core-seconds a GB.
"Drift" is `trial.toml`, in which five nodes fall to 0.4 of their speed and all have pauses. "Narrow" is the same with 168 sources, seven on each machine.
Every output matched a run in one process, except in the runs marked unchecked. All runs had one seed, so several were checked against another's computed answers.

"Mended" is 773aa178 or a little later, with the five changes described below, before they were confined to blocks that have homes.

### The first set: raw TCP 249 to 497, mean 395; 15 to 25 s

| build | job | offered | p99 delay | crossing | outcome |
|---|---|--:|--:|--:|---|
| bccd3e95 | calm | 150 | 1.87 | 1.60 | held, unchecked |
| bccd3e95 | calm | 175 | 3.41 | 1.61 | delivered 158, unchecked |
| 44271935 | drift | 200 | 1.51 | 0.94 | held, unchecked |
| 44271935 | calm | 280 | 13.7 | 1.03 | delivered 149, unchecked |
| 278be56e | calm | 245 | 1.43 | 0.93 | held |
| 278be56e | calm | 290 | 6.26 | 0.94 | delivered 219 |
| 278be56e | narrow | 180 | 8.01 | 1.10 | delivered 141 |

### The second set: raw TCP 103 to 530, mean 307, and later 250

| build | job | offered | seconds | p99 delay | crossing | outcome |
|---|---|--:|--:|--:|--:|---|
| bccd3e95 | calm | 85 | 60 | 3.94 | 1.59 | refused some input |
| 773aa178 | calm | 150 | 60 | 1.25 | 0.93 | sustained |
| 773aa178 | drift and a kill | 200 | 60 | 24.5 | 1.04 | delivered 139, and was behind before the kill |
| 773aa178 | narrow, with one node left dead by mistake | 150 | 20 | 18.1 | 1.18 | delivered 70 |
| 773aa178 | narrow, traced | 140 | 17 | 3.12 | 1.02 | too late |
| with changes 1 to 3 | narrow, traced | 140 | 17 | 2.49 | 1.00 | too late |
| mended | narrow, traced | 140 | 17 | 1.78 | 0.97 | held |

The three sources that fell behind at 200 were on the three machines that sent least by raw TCP.

### The third set: raw TCP 86 to 409, mean 298; 60 s

Three machines sent only 86, 143 and 181. They kept their nodes but got no source, except in the narrow run. So 21 sources fed 24 nodes, much as 171 will feed 200.

| build | job | offered | p99 delay | crossing | nodes' cost | sources' cost | outcome |
|---|---|--:|--:|--:|--:|--:|---|
| bccd3e95 | calm | 120 | 1.32 | 1.59 | 5.48 | 2.18 | sustained |
| bccd3e95 | calm | 140 | 2.42 | 1.60 | 5.61 | 2.15 | all taken, but too late |
| mended | calm | 225 | 1.78 | 0.93 | 4.96 | 1.66 | sustained |
| mended | calm | 245 | 11.8 | 0.93 | 5.16 | 1.64 | delivered 208, behind one source whose raw TCP was 224 |
| mended | calm, 30 s | 300 | 35.6 | 0.99 | 5.84 | 1.87 | delivered 164 |
| mended | drift and a kill | 200 | 1.86 | 0.96 | 4.97 | 1.68 | all taken; delay grew by 0.35 s |
| mended | the same, with only the right to feed | 200 | 1.86 | 0.96 | 5.36 | 1.92 | all taken; delay grew by 0.28 s |
| mended | narrow | 175 | 1.90 | 0.95 | 5.74 | 4.06 | sustained |

The killed node was a home, on a machine with a good link. Its source's acknowledgements stayed within 1.4 s. A jury cost nodes 8% more, and sources 14%.

Five more runs, three on the first set and two on the second, never began. We had allowed too little for submitting, which took up to 27 s.

## Why narrow sources failed

We first blamed the 171 requests for each frame's look-ahead. But they leave in one burst and go to one node, and each answer has 34 KB. We did not merge them.
We had also thought the false "slow link" [mended](narrow-blocks.md). Yet seven nodes were dealt nothing while output was 15 s late.

A trace of every frame (`RETUNE_LOG=info,timeline=trace`) showed the main cause. In most of the latest frames **the worker had 167 of the 168 blocks**:

1. A source with a weak link found the worker late, and sent its block to a spare.
2. The worker did not ask for that block until the view showed the whole frame acknowledged.
3. The spare saw that the worker had been passed over. It took the task, and began to gather 160 blocks.
4. The worker gave way, and half a second later took the task back. The frame was done after 2 to 3 s, where 0.9 was usual.

| change | where |
|---|---|
| 1. Once its home has a block, a source waits 0.7 s longer for a worker that still answers. | `source/copies.rs` |
| 2. A node that would store up to 1 s late is dealt frames, if the others' queues are longer. | `dealer/mod.rs` |
| 3. Look-ahead and missing blocks do not yield to newer input. | `pull/transfers.rs` |
| 4. A worker learns from the source's receipts where a block went, and fetches it at once. | `storage/writers.rs` |
| 5. A spare that has heard no bid gathers only if it has most of the frame, and a worker does not stop for it. | `work/takeover.rs` |

Changes 1 to 3 took median delay from 1.86 to 1.42 s, and 4 and 5 took it to 0.99. They were not timed one by one. Only 2 and 3 have tests of their own.

In the measured build, changes 2 to 4 applied to all sources, and four of the simulator's tests failed. Two passed after C65's fix and a narrower change 4 (a9631b44).
One of those, seed 121 of `names::the_promises_hold_through_all_of_that_at_once_under_drawn_faults`, had refused a reader with "cannot start at token 105: the output has only 0". We did not trace it.
We blamed the other two on these changes, and confined them to blocks with homes (506f6fdb). That guess was wrong, since both fail without them too. The confined form has not run on real machines.

## Overload

At 300, two sources could not keep up, and the others ran 60 GB ahead of the slowest. That input cannot be computed, but it takes links and fills disks.
Most nodes then held 4.8 of their 6 GB, and many machines had two cores idle. The home of the slowest source had most room, and was dealt a full share.
The dealer ranks room above sparing such a home, which we take to be the reason. The first set's 149 ended with a burst of 26 GB, so finished output had waited behind a few frames. It was not traced.

The likely cure is to bound how far a source may run ahead of the slowest one that is still moving. It is not built.

## The profile

On one machine, calm at 225, in cores of its four:

| tunnel | computing | node's loop | writing | source | other | idle |
|--:|--:|--:|--:|--:|--:|--:|
| 0.93 | 1.04 | 0.33 | 0.05 | 0.49 | 0.11 | 1.05 |

Over all 24, a mean of 0.25 cores was stolen and 0.98 idle.

## What it implies for 200 machines

- Processors should do for 200 MB/s. The narrow run left 0.9 cores idle at 175, although its seven sources a machine cost 2.4 times what one does.
- Links may not. A source of 234 MB/s sends 190, and its node about 25 more. In the last two sets, 7 of 48 machines sent less than that, and only 29 of 200 can go without a source.
  So measure raw TCP first, and feed from the best. A second measurement of one set found 11 of 24 below it.
- There is no slack in delay: p99 was 1.8 to 1.9 s, and 200 machines have eight times as many pauses.
- Most of the latest frames now wait for look-ahead, which comes as 6 MB over one connection from the next frame's worker. Taking it from the homes when that worker is late is the next thing to try.
- Do not offer more than the weakest source can send, since overload feeds itself.
