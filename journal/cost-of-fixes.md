# What the fixes cost in speed

Each of [the bugs](bugs/README.md) says what its own fix costs. This page times them together, on the main job with no drift, flat out:

```
retune bench scenarios/main.toml --seed 9401 --undisturbed --rate flat-out --warm-up 5 --hold 20 [--in-memory]
```

The machine was an EPYC of 32 virtual cores without AVX-512. Nothing else ran on it, but its host had other tenants. The two commits ran in turn, three times each,
and every output matched. The figures are MB/s, in the order of the runs.

| data folders | later commit | a789985 | later | ratio of the medians |
|---|---|---|---|--:|
| in memory | 0084f2b | 1,604; 1,842; 1,768 | 1,825; 1,725; 1,711 | 0.98 |
| on disk | 0084f2b | 1,668; 1,852; 1,745 | 1,728; 1,849; 1,577 | 0.99 |
| in memory | 70e60da | 1,815; 1,762; 1,825 | 1,849; 1,762; 1,839 | 1.01 |
| on disk | 70e60da | 1,728; 1,674; 1,742 | 1,879; 1,731; 1,789 | 1.03 |
| on disk | abf3520 | 1,547; 1,859; 1,648 | 1,738; 1,758; 1,866 | 1.07 |

The differences are within the spread of the runs. So a cost of a few percent is possible, and none was shown. The sustained rate under drift was not measured again,
nor was a source that has only the right to feed, which takes [one more round trip for each block](bugs/A22-two-faced-source.md).

An earlier sitting timed 6ced563, which has most fixes of groups A and B, on a noisier host:

| data folders | a789985 | 6ced563 | ratio of the medians |
|---|---|---|--:|
| in memory | 1,731; 1,463; 1,882 | 1,423; 1,627; 1,903 | 0.94 |
| on disk | 1,718; 1,325; 2,003 | 1,221; 1,436; 1,862 | 0.84 |

In its last pair, the only quiet one, the ratios were 1.01 and 0.93.

## The reshaped protocol, the rule of two hosts and the rebuilt gateway

Here bccd3e95 ("before") is compared with 1f09990e ("after"), in release builds, on the same kind of machine. There were two sittings of three pairs each,
and the older commit ran first in every pair. The three changes were not timed apart. All nodes were on one machine, so these runs do not show what it costs to place copies on two hosts.

### The main job

```
retune bench scenarios/main-sky.toml --seed SEED --warm-up 5 --hold 20 --undisturbed --rate flat-out
retune bench scenarios/main-sky.toml --seed SEED --warm-up 5 --hold 30 --rate 1041MB/s
```

Data folders were on disk, and every output of all 18 runs matched. The first table is flat out. Its last column shows how noisy the host was:
it gives the seconds for which the virtual cores waited for real ones, over that run and the other trials of its turn.

| seed | MB/s before | after | ratio | core-seconds a GB before | after | seconds waited, before and after |
|---|--:|--:|--:|--:|--:|---|
| 38711 | 1,735 | 1,413 | 0.81 | 6.89 | 8.21 | 1; 7 |
| 38712 | 1,453 | 1,406 | 0.97 | 8.00 | 8.20 | 33; 16 |
| 38713 | 1,530 | 1,557 | 1.02 | 7.70 | 7.64 | 3; 6 |
| 38714 | 1,312 | 1,141 | 0.87 | 8.98 | 10.2 | 26; 65 |
| 38715 | 1,352 | 1,369 | 1.01 | 8.72 | 8.54 | 20; 14 |
| 38716 | 1,631 | 1,470 | 0.90 | 7.37 | 7.98 | 1; 1 |
| medians | 1,492 | 1,410 | 0.95 | 7.85 | 8.21 | |

**A cost of 5 to 10% is possible, but was not shown.** The older commit's own runs differ by a third, and the two worst pairs are those in which the newer one met a much noisier host.
On the other hand, the only pair that was quiet on both sides gave 0.90. A profile of both builds on a quiet machine would settle it.

The trials under drift ran at 60% of the first flat-out run, which turned out to be 70% and 74% of the medians. They refused nothing, and show no cost.

| seed | p99 delay before | after | core-seconds a GB before | after |
|---|--:|--:|--:|--:|
| 38711 | 1.04 s | 1.06 s | 7.24 | 7.44 |
| 38712 | 1.80 s | 1.26 s | 8.58 | 7.57 |
| 38713 | 1.26 s | 1.19 s | 8.30 | 7.63 |

### The gateway

The newer `bench/gateway.py` repeats the item pointers in every packet, and the older one does not. So the newer script drove both builds, as `PAYLOAD=BYTES python3 bench/gateway.py RATE`.
The gateway had two cores and a socket buffer of 4 MiB. The senders fall a little short of the rate that is asked for. Processor time includes the kernel's, and is divided by the bytes sent.
The script counts missing samples, and does not compare outputs with a reference. The rows for 1,000 and 300 MB/s are from the first sitting.

| payload | MB/s asked | build | MB/s sent | samples missing, % | packets that the kernel dropped | core-seconds a GB |
|---|--:|---|---|---|---|---|
| 8 KiB | 500 | before | 493; 492; 494 | 0; 0; 0 | 0; 0; 0 | 1.80; 2.16; 1.82 |
| | | after | 492; 495; 494 | 0; 0; 0 | 0; 0; 0 | 1.84; 1.58; 1.72 |
| 8 KiB | 750 | before | 720; 717; 727 | 0; 0; 0 | 0; 0; 0 | 2.01; 2.12; 1.87 |
| | | after | 722; 733; 730 | 0; 0.010; 0 | 0; 128; 0 | 1.75; 1.53; 1.60 |
| 8 KiB | 1,000 | before | 929; 904; 938 | 0.407; 3.700; 0.005 | 5,686; 11,766; 26 | 1.74; 2.02; 1.71 |
| | | after | 932; 928; 940 | 0.027; 0.024; 0.123 | 461; 413; 2,102 | 1.63; 1.64; 1.56 |
| 1 KiB | 200 | before | 187; 188; 188 | 0; 0; 0 | 0; 0; 0 | 4.00; 3.80; 3.60 |
| | | after | 187; 188; 188 | 0; 0; 0 | 0; 0; 0 | 4.05; 3.25; 3.55 |
| 1 KiB | 300 | before | 280; 279; 280 | 0; 0; 0 | 0; 0; 0 | 3.43; 3.77; 3.53 |
| | | after | 280; 280; 280 | 0; 0; 0.005 | 0; 0; 218 | 3.13; 3.23; 3.20 |
| 1 KiB | 500 | before | 449; 448; 452 | 1.449; 0; 0 | 17,123; 0; 0 | 3.54; 3.50; 3.24 |
| | | after | 450; 450; 449 | **4.380; 1.464; 0.534** | 291,041; 97,530; 35,466 | 3.08; 2.96; 2.98 |

**With small packets, the new gateway is worse.** At 450 MB/s it lost packets in every run, even on a quiet host, while the old one lost none in two runs of three.
It left a quarter of its two cores idle meanwhile, which suggests that the thread that reads the socket is the limit. That was not traced, and a larger socket buffer was not tried.

The highest rate that lost nothing in three runs fell from 720 to 490 MB/s with 8 KiB, and from 280 to 190 MB/s with 1 KiB. Each of those falls rests on one small loss, and the steps are coarse.
The new gateway's median processor time is 5 to 20% lower at every rate, and at 930 MB/s its worst loss was 0.12% against 3.7%.
