# Against the release, on a quiet machine

## The problem

Home copies, granted answers, narrow blocks, cheaper waiting and the gateway's reader were each timed on crowded cores. What they do together to the main job was not known.
This page compares whole commits with the release, bccd3e95, so no change has a gain of its own here.

## Method

Each of the two series had a fresh virtual machine that ran nothing else: 32 cores of an AMD EPYC (family 25, model 1, so Zen 3, with AVX2 only), 128 GiB of memory and one disk.
Its host had other tenants. Release builds of the two commits ran in turn, three times each, the old one first. Every run is given, in order.
No trial of the main job is long enough to count as sustained. In every trial of `retune bench`, all delivered outputs were exact.

## The main job

The new commit is bea26ba4. Data was on disk, and the seeds were 811, 812 and 813. No promise was broken, and no trial at a fixed rate refused input.

```
retune bench scenarios/main-sky.toml --undisturbed --rate flat-out --warm-up 4 --hold 12   # and main.toml
retune bench scenarios/main-sky.toml --rate 1080MB/s --warm-up 4 --hold 25                 # and main-home.toml
retune bench scenarios/main-narrow.toml --undisturbed --rate 463MB/s --warm-up 12 --hold 10 --encrypted
```

The fixed rates are 70% and 30% of the release's first result flat out. The release was given a copy of `main-narrow.toml`.

| case | figure | bccd3e95 | bea26ba4 |
|---|---|---|---|
| `main-sky`, flat out | MB/s | 1,544, 1,555, 1,700 | 1,655, 1,571, 1,812 |
| | core-seconds a GB | 7.44, 7.43, 6.96 | 7.17, 7.24, 6.58 |
| | network bytes a byte | 1.69, 1.63, 1.64 | 1.67, 1.70, 1.66 |
| `main`, flat out | MB/s | 1,667, 1,694, 1,885 | 1,890, 1,594, 1,516 |
| | core-seconds a GB | 6.84, 6.93, 6.38 | 6.36, 7.12, 7.18 |
| | network bytes a byte | 1.60, 1.56, 1.55 | 1.59, 1.71, 1.69 |
| `main-sky`, drift | p99 delay, s | 0.86, 1.23, 1.08 | 1.11, 1.34, 1.29 |
| | median delay, s | 0.49, 0.60, 0.55 | 0.56, 0.66, 0.61 |
| | repeated work | 1.5%, 2.0%, 2.4% | 2.0%, 2.9%, 3.6% |
| | core-seconds a GB | 6.87, 7.39, 7.26 | 7.17, 7.37, 7.29 |
| | network bytes a byte | 1.66, 1.66, 1.68 | 1.67, 1.68, 1.69 |
| `main-home`, drift | p99 delay, s | | 1.24, 1.42, 1.26 |
| | median delay, s | | 0.55, 0.59, 0.64 |
| | repeated work | | 1.5%, 1.5%, 1.6% |
| | core-seconds a GB | | 7.20, 7.48, 7.55 |
| | `crossing_per_byte` | | 0.971, 0.994, 0.981 |
| `main-narrow`, encrypted | core-seconds a GB | 8.72, 10.62, 9.37 | 8.67, 8.42, 9.52 |
| | the same for sources | 5.41, 6.22, 5.72 | 5.57, 5.67, 6.40 |
| | p99 delay, s | 0.78, 0.97, 0.87 | 0.75, 0.68, 0.94 |
| with `--least-rights` | core-seconds a GB | | 10.17, 10.31, 10.95 |
| | the same for sources | | 6.62, 7.12, 7.11 |
| | p99 delay, s | | 0.89, 0.96, 0.98 |

- **Flat out, no gain is shown.** The median of `main-sky` rose by 6%, within the release's range. That of `main` fell by 6%, to below its range. The two slow runs also sent more bytes.
- **Delay under drift was worse with every seed,** by 0.11 to 0.25 s at p99, and more work was repeated.
- **Homes miss their goal under drift,** which is a crossing of at most 0.95 and no worse a p99. It was worse with two seeds of three. `main-home` has 12 equal sources and `main-sky` 16 unequal ones, so homes are not the only difference.
- Narrow blocks cost 7% less at the median, which is about the release's best run, and less than its runs differ.
- **`--least-rights` cost the cluster 15 to 22% more** than encryption alone. It always ran second of the two, so an effect of order is not ruled out.

None of these losses has been traced.

## A thousand processes

The new commit is 1b6abbe3. The command was `retune bench scenarios/scale/1000.toml --rate RATE --seed SEED`, on all 32 cores, with no priority for controllers.
The scenario's own rate ran only once for each commit, and the light one twice.

| MB/s, seed | commit | switches finished, of 10 | worst stall of a switch with no fault near | beside a kill | p99 delay | refused | peak memory, of 52 MB |
|---|---|--:|--:|--:|--:|--:|--:|
| 60, 821 | bccd3e95 | 5 | 11.7 s | | 21.7 s | 934 MB | 53.8 |
| | 1b6abbe3 | 10 | 214 ms | 339 ms | 0.32 s | 0 | 50.7 |
| 200, 822 | bccd3e95 | 5 | 9.7 s | | 21.8 s | 3,562 MB | 53.6 |
| | 1b6abbe3 | 10 | 184 ms | 189 ms | 0.18 s | 0 | 50.7 |
| 60, 823 | bccd3e95 | 6 | 11.6 s | | 20.9 s | 992 MB | 53.2 |
| | 1b6abbe3 | 10 | 153 ms | 262 ms | 0.25 s | 0 | 50.6 |

The release broke the promise on switches each time, and never got as far as the kills. The new commit passed each time.
The host was busy during the first pair: the machine's cores waited for it for 623 and 73 core-seconds, against 1 to 36 later.
`tests/large/test_thousand_nodes.py` allows only 16 cores, and has overloads and a partition too. It was not run here.

## The gateway

The new commit is 1b6abbe3, and its script drove both builds: `PAYLOAD=8192 python3 bench/gateway.py RATE --for=6`. The gateway has two cores, and `net.core.rmem_max` was 4 MiB.
The two payloads ran side by side, each on half of the machine. The first pair again had the busy host.

| payload | MB/s | missing, bccd3e95 | missing, 1b6abbe3 |
|---|--:|---|---|
| 8 KiB | 500 | 0, 0, 0 | 0, 0, 0 |
| | 800 | 0, 0, 0 | 0, 0, 0 |
| | 1,100 | 32%, 0, 0 | overflow, 0, 0.013% |
| | 1,500 | 30%, 24%, 21% | not run, overflow, overflow |
| 1 KiB | 200 | 0, 0, 0 | 0, 0, 0 |
| | 400 | 0, 0, 0 | 0, 0, 0 |
| | 600 | 16% (518), 2.5%, 0 | 0, 0, 0 |
| | 900 | 11% (578), 12% (658), 25% (808) | 55%, 66%, 0 |

Brackets give the rate that the sender reached, where it fell short. "Overflow" means that the run failed because the salvage file could not keep up, so it has no count.

| core-seconds a GB | bccd3e95 | 1b6abbe3 |
|---|---|---|
| 8 KiB at 800 MB/s | 2.03, 1.86, 1.68 | 1.85, 1.48, 1.35 |
| 1 KiB at 400 MB/s | 3.90, 3.55, 3.05 | 2.85, 2.20, 2.08 |
| 1 KiB at 600 MB/s | | 2.65, 2.13, 2.08 |

Small packets gained a step, from 400 to 600 MB/s. Large ones cost less, but their highest rate with no loss did not rise, and **2 GB/s is not reached**.
At 1,500 MB/s the kernel now drops about 1,000 packets, not 230,000 to 330,000. But both cores are full, so the loss has only moved into the gateway.

## The main job again, with the filter bank along time

The new commit is 52e44560, which also has rehearsals and the remedies for the tail of delay. The commands, the rates and the kind of machine are those of [the first series](#the-main-job), and the seeds were 4301 to 4303.
Every delivered output was exact, and no trial at a fixed rate refused input. The host was noisy: in each turn of about 170 s, the cores waited for it for 10, 29 and 14 core-seconds under the release, and 11, 1 and 31 under the new commit.

| case | figure | bccd3e95 | 52e44560 |
|---|---|---|---|
| `main-sky`, flat out | MB/s | 554, 1,269, 1,594 | 1,711, 1,722, 1,734 |
| | core-seconds a GB | 10.06, 9.14, 7.42 | 7.00, 6.98, 6.89 |
| `main`, flat out | MB/s | 1,555, 1,521, 1,739 | 1,420, 1,622, 1,801 |
| | core-seconds a GB | 7.41, 7.62, 6.75 | 8.00, 7.24, 6.69 |
| `main-sky`, drift | p99 delay, s | 1.91, 1.90, 2.93 | 1.30, 0.99, 1.52 |
| | median delay, s | 1.04, 1.14, 1.10 | 0.75, 0.54, 0.89 |
| | repeated work | 2.8%, 1.9%, 2.3% | 2.5%, 1.4%, 3.6% |
| | core-seconds a GB | 8.56, 8.52, 8.92 | 7.67, 7.10, 8.18 |
| `main-narrow`, encrypted | core-seconds a GB | 9.43, 9.19, 9.31 | 9.62, 8.69, 11.14 |
| | the same for sources | 6.11, 6.48, 6.24 | 6.64, 5.79, 7.77 |
| | p99 delay, s | 0.87, 0.81, 0.83 | 0.95, 0.83, 0.99 |

- **The goal of sustaining 1.15 times as much with AVX2 is not shown.** Flat out, the medians of `main-sky` give 1.36, but two of the release's runs are far below its own in the first series, for a reason that was not traced. Against its third run the gain is 1.08, and against its median in the first series 1.11. No sustained rate was searched for, and the machine had no AVX-512.
- `main` shows no gain beyond the noise.
- Delay under drift was lower with every seed. But the release had 0.86 to 1.23 s in the first series, so the host decides much of it.
- Narrow sources show no gain. Their median cost is 3% higher, and their p99 delay was higher with every seed. The dearest run was in the noisiest turn.

## Against the baseline

11b13a9 and 738ec600 took turns at `retune bench scenarios/main.toml --rate 1200MB/s`: under drift, on disk, and for the full 60 s. The machine was of the same kind.

| seed | 11b13a9 | 738ec600 | its median and p99 delay | its core-seconds a GB |
|---|---|---|---|--:|
| 4601 | not finished | nothing refused, but not sustained | 0.99, 2.21 s | 8.18 |
| 4602 | not finished | sustained | 0.71, 1.23 s | 7.37 |
| 4603 | not finished | sustained | 0.63, 1.25 s | 7.10 |

The new commit took 106 to 110 s with its check, and all 2,502 outputs of each run were exact. The cores waited for the host for 17, 2 and 7 core-seconds.
**This gives no ratio.** We stopped each run after 160 s, which was too soon for the baseline, so it left no report and its outputs were not checked.
It has no `flat-out`, and [has never sustained a rate under drift](baseline.md). Give it a lower rate or a longer limit next time.

## What the fixes since d8f0b98b cost

Release builds of d8f0b98b and 52d6ae9e ran in turn, three times each with new seeds, on 32 cores of an EPYC that ran nothing else. Every output was exact.
The ranges overlap in every row, so these runs show no cost. They are too few to rule out one of a tenth.

```
retune bench scenarios/main-sky.toml --undisturbed --rate flat-out --warm-up 4 --hold 12
retune bench scenarios/main-sky.toml --rate 800MB/s --warm-up 4 --hold 25
```

| case | figure | d8f0b98b | 52d6ae9e |
|---|---|---|---|
| flat out | MB/s | 1,510, 1,342, 1,270 | 1,208, 1,622, 1,415 |
| | core-seconds a GB | 7.69, 7.55, 8.13 | 7.41, 7.27, 8.06 |
| drift | p99 delay, s | 0.90, 1.02, 0.90 | 0.92, 0.98, 1.18 |
| | core-seconds a GB | 7.12, 7.48, 7.43 | 7.02, 7.35, 7.64 |
