# A narrow source's packing, and the benchmark's samples

2027-01-08. Figures are core-seconds a GB on a Zen 5 shared with other work, for blocks of 65,536 tokens.

## The problem

The slowest source limits the main job, and [a source of three antennas](block-path-io.md) costs 0.72 to 0.79 of what it did at bccd3e95, where the aim is 0.6.
The benchmark also makes its samples beside each node, which took 6% of a machine.

**Wrong guess:** we took all such sources to cost the same, and had timed only antennas 0 to 2. But one in eight lies across the edge of a strip.
Those called `memcpy` twice for each token, and so packed in 0.9 against 0.14.

## Packing

The old and new packers took turns 21 times in one process, on 100 to 200 MB of Gaussian noise of rms 18. The figures are medians. Each row has the changes above it,
so its own gain is the change in the ratio.

| change | source | old | new | ratio before | ratio after |
|---|---|--:|--:|--:|--:|
| prefetching the samples that judge pages, and counting with `popcnt` | 3 antennas | 0.172 | 0.159 | 1 | 0.92 |
| listing a page's misfits together | 3 antennas | 0.135 | 0.118 | 0.92 | 0.87 |
| writing tails in place (taken out again) | 3 antennas | 0.135 | 0.115 | 0.87 | 0.85 |
| copies of a known length for every width | 3, across an edge | 1.42 | 0.40 | 0.94 | 0.28 |
| prefetching the next rows, not what follows the gathered page | 32 antennas | 0.159 | 0.120 | 1.02 | 0.75 |
| | 3, across an edge | 0.94 | 0.25 | 0.28 | 0.26 |
| parting short rows with shuffles | 3, across an edge | 1.01 | 0.19 | 0.26 | 0.19 |

The tails' gain was within the noise, and there was none from the cache. The commit "Write Rice tails straight into the body" has that code.
Both packers gave the same bodies for 1,500 random blocks whose level jumps about.

**The aim is still missed.** A source within one strip saves only 0.02, of about 1.0 in all. We did not time a whole source again.
The rest is checksums, copies, the cipher and the kernel, none of which changed.

## Gaussian samples

Each token needs a draw of four multiplications, however narrow it is. Tokens of up to eight antennas now draw 128 at a time, in vectors. The bytes are the same.
In the `noise_rate` example, three antennas went from 0.5, 1.7 and 1.6 GB/s to 1.3, 4.3 and 4.3, in turn. Twenty antennas make 6.3 GB/s, and 128 make 12.5.
Reading each pool's start with a load in place of a shift gained nothing, and was not kept.
