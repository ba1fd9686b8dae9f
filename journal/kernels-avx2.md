# Multiplying bytes with AVX2

## The problem

Many of the machines that we were given are AMD Zen 3, which has no VNNI. A frame took 460 ms there, and 517 ms on our
Emerald Rapids core with `RETUNE_KERNELS=avx2`. At least three quarters of that was the product of 16-bit halves: `vpmaddwd`
and `vpaddd`, two operations for 16 products. `vpmaddubsw` and `vpaddw` do 32, but the first saturates and the second wraps.

## The choice

Prove for each channel that neither can do harm, and take out the few voltages that spoil the proof.

- **Weights are the unsigned side,** with the least bias that makes them so. A pair then cannot saturate if its two voltages
  add up to at most 32767 / (greatest weight - least): 128 for full-scale weights, which is 5σ at rms 18.
- **A lane sums a chunk of 2 to 16 pairs in 16 bits,** starting from what undoes the bias, and is then widened. It may wrap on
  the way. The end is exact if the squared norms of its weights and its voltages have a product below 2³⁰.
- **Outliers** are zeroed, listed, and multiplied one by one. So the length of chunks follows typical voltages, not the worst.
- **Each of Gauss's three products chooses for itself,** in each channel: a length, or halves. With full-scale weights the sums
  re + im have nine bits, so that product goes by halves and the other two by bytes.

## Figures

Milliseconds of the thread's processor time for a standard frame from 16 sources, on the Emerald Rapids core. Each is the best
of 4 or 5, with the cases taking turns, while other work kept the load near 70. Whole runs were up to 60% slower at times,
old code and new alike. Before, every case took 514 to 528.

| rms of voltages | default weights | full-scale random weights |
|---|--:|--:|
| 10 | 341 | 394 |
| 18.5 (the load test) | 388 | 425 |
| 28 | 420 | 474 |
| 34 | 462 | 482 |
| 40 | 476 | 505 |
| 44 | | 529 |
| 50 | 500 | |
| 80 (all by halves) | 509 | 512 |

**The gain is 1.33 times at the usual level, and next to nothing for full-scale weights at rms 40.** There 2.3% of pairs could
saturate and chunks are two pairs long. Just beyond, trimming is often tried and given up, which loses 2%. Measuring the
voltages is repaid by the beams: with 64 of them a frame takes 177 ms against 193, with 32 nothing is gained, and the worst
level costs 4 to 6%. With 64 antennas and 32 beams the usual level is itself 4% slower than halves.

Of the 388 ms, about 250 are the products, 85 the filter bank, 20 trimming and 12 outliers. The products take about 7 operations
for 32 complex terms where halves take 12, and 6 is the least that these instructions allow. Working out the weights' limits
adds about 40 ms to packing them. The costs in `by_pairs/costs.rs` were fitted on this core.

### On Zen 3 the gain is much smaller

MB/s on one core of an idle EPYC, in three runs of the levels in `bench/chain.sh`, each the best of 2 frames. Before, the median
was 150 in nearly every case, with single runs from 98 to 152.

| rms of voltages | default weights | full-scale random weights |
|---|--:|--:|
| 10 | 179, 213, 194 | 189, 181, 143 |
| 18.5 | 182, 171, 161 | 170, 163, 172 |
| 28 | 168, 166, 159 | 155, 150, 149 |
| 40 | 155, 150, 152 | 142, 143, 141 |
| 80 | 152, 149, 145 | 152, 150, 152 |

That is 1.14 times at the usual level. We have no profile from there, and do not know why it is less, or why runs differ so much.
The 512 KiB cache and the cost of widening are our suspects. Full-scale weights at rms 40 were slower than before, so we now give
up at a quarter as many saturating pairs, which sends that case to halves. Both tables are from before that change.
After it, one run on the Emerald Rapids core gave 195, 171, 149, 140 and 131 MB/s with default weights, and 168, 157, 140, 130
and 131 with full-scale ones, against 130 for halves. Zen has not been measured again.

## Options

By a count of operations for 32 complex terms, and not built:

| | operations |
|---|--:|
| three products by halves, as before | 12 |
| four by bytes, in chunks of 8 pairs | 9 |
| three, of which one is by halves (built, for full-scale weights) | 8.5 |
| three by bytes, in chunks of 8, 8 and 4 (built) | 7 |

So four products never win, though their norms are smaller. Also not built:

- Voltages as the unsigned side. Against full-scale weights each must then lie within ±64, which is only 3.5σ.
- Leaving the bias in, so that a chunk needs no start. The bias uses up a quarter of the range, and at most 3% remain.
- One level of Strassen's scheme for halves. It would serve any data, but the weights' sums are used for only 32 spectra, and
  we estimate 5% of a frame. It is the next thing to try for loud voltages.

Built and measured:

| change | without | with | kept |
|---|--:|--:|---|
| listing suspects without branches, and merging two passes: usual level | 405 | 393 | yes |
| the same: full-scale weights at rms 40 | 545 | 506 | yes |
| three rounds of the FFT in a pass, with 16 beams | 116 | 112 | yes |
| fewer prefetches in the FFT, with 16 beams | 116 | 114 | no |
| prefetching the next panel's weights, not the next channel's | 392 | 395 | no |
| `vbroadcastss` for `vpbroadcastd`, forced by assembly | 392 | 396 | no |
| storing voltages through the caches | 392 | 409 | no |
| forbidding the compiler to regroup the sums of halves, which makes it spill | 508 | 502 | no |

The next panel and `vbroadcastss` were meant for Zen, which has a quarter of this core's cache, and may yet pay there. Neither
the next panel nor fewer prefetches helped AVX-512.

**Wrong guess:** we expected chunks of 16 pairs. The bound must hold for the worst of 256 beams, and a beam whose phase hardly
turns along the array has up to twice the mean energy in one part. Outliers also cost more to find than we thought: the first
version spent 38 ms on trimming, and was slower than halves for loud voltages.

## How we know that the bits are right

`tests/main/chain/limits.rs` puts voltages at and just beyond each limit, in proportion to one beam's weights so that they reach
the bound. We weakened each of these by one, and each time a test failed: the limit on pairs, the limit on energy, 2³⁰, the
cap on energy, the bias, the size that counts as clipped, and both ends of the test that weights' sums fit a byte.

The short scenarios have only 8 beams, and so go by halves. We ran `updates` and `kills-in-switches` once each with 64 antennas, 96
beams and `RETUNE_KERNELS=avx2`. Through 7 failures, all 3,135 outputs were right; 524 were compared with the plain reference.
