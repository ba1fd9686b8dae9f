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
