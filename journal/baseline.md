# The baseline

The tag `baseline` is commit `11b13a98eba6`: the main job from acknowledged samples to ordered beams, with switches and
hedging, and no tuner. Later versions are measured against it on [scenarios/main.toml](../scenarios/main.toml), which is fixed.

On a quiet 32-core AMD EPYC with AVX2 only, one search each (`retune bench scenarios/main.toml`, seeds 101 to 103):

| | data folders | sustained rate |
|---|---|---|
| drifting | on disk | **none.** Eight rates from 370 down to 17 MB/s failed, most with a p99 delay of 2.4 s |
| drifting | in memory | **none,** from 412 down to 19 MB/s |
| undisturbed | in memory | **443 MB/s,** 34 MB/s a core, 10.3 core-seconds a GB. 1,235 MB/s held for 15 s, but six rates from there down to 594 failed the full minute |

Every output of every trial matched. The floor on that machine is 7.3 core-seconds a GB on disk, and 7.8 in memory.

We expected drift to cost a fifth of the rate, and it cost all of it. A node at 0.3 speed takes two seconds over a frame on that
processor, and nobody relieved it in time. [drift.md](drift.md) tells how that was mended. We did not find why the undisturbed
trials failed so far below their limit.

At 642 MB/s, in memory and under drift, with seed 9206, it failed again with a p99 delay of 3.16 s. Just before, b53ab27 had held 1,026 MB/s with that seed.

The first figure on real machines, 1.8 GB/s on 16, is from a few commits later: see [real-machines.md](real-machines.md).
