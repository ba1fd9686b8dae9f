# Multiplying bytes with AVX2

[Residues](beams-by-residues.md) have since replaced the chunks and the trimming. Their code is in c374c22e.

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

### On Zen 3 it was a loss, until we read the assembly

One idle Zen core gained only 1.14 times (171 MB/s against 150), and single runs ranged from 143 to 213. We blamed its small cache,
and shipped it. In a cluster a GB then cost **11.2 to 11.7 core-seconds against 8.1 to 10.1 before**, in three runs each in turn.
A profile of the nodes put the whole rise in the new product: 465 ms a frame, where the halves that it replaced took 380.

The compiler had regrouped the 16-bit sums until they no longer fitted the registers, and spilled them to a stack that it had
not aligned. Zen stores one vector a cycle, and fewer across a 32-byte boundary. The Xeon hardly minds, so nothing showed there.

Milliseconds for a frame on each of 12 threads at once on Zen 3, 36 times each, taking turns in one process. From the fourth on,
each row changes one thing in the third. The tag `tried/avx2-knobs` has the switches.

| | least | median | most |
|---|--:|--:|--:|
| as it was | 444 | 453 | 493 |
| with the stack aligned | 425 | 433 | 485 |
| and the inner loop in assembly | 354 | 367 | 462 |
| both multiplications before both additions (**kept**, in a like order) | 340 | 352 | 459 |
| `vpbroadcastd` for `vbroadcastss` | 351 | 360 | 441 |
| the stack not aligned, for the FFT's spills | 371 | 383 | 520 |
| two rounds of the FFT in a pass | 351 | 364 | 497 |
| prefetching weights four panels ahead, not a channel | 351 | 358 | 552 |
| no prefetch of weights | 360 | 369 | 498 |
| voltages stored through the caches | 366 | 378 | 505 |

So the cache, our suspect, was innocent. We then timed 160 orders of the loop's instructions alone. The best take 179 to 183 ms for a
frame's products and the worst 200; unrolling gains nothing. Without any widening it is 158, which we take for the limit of two
multiplications a cycle. What is left of a frame: the products 230, the filter bank 80, trimming 23, outliers 17.

The sum of parts nearly always goes in chunks of one octet, where adding to sums in memory costs most. A loop of its own, with those sums in
registers, took a frame from 454 and 418 ms to 441 and 409 on a busier host, and from 628 to 594 with 30 threads. One thread showed no clear gain.

With 30 threads at once a frame takes half as long again, so we suppose that those 32 cores are 16 with two threads each.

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

Neither the next panel nor fewer prefetches helped AVX-512.

**Wrong guess:** we expected chunks of 16 pairs. The bound must hold for the worst of 256 beams, and a beam whose phase hardly
turns along the array has up to twice the mean energy in one part. Outliers also cost more to find than we thought: the first
version spent 38 ms on trimming, and was slower than halves for loud voltages.

## How we know that the bits are right

`tests/main/chain/limits.rs` puts voltages at and just beyond each limit, in proportion to one beam's weights so that they reach
the bound. We weakened each of these by one, and each time a test failed: the limit on pairs, the limit on energy, 2³⁰, the
cap on energy, the bias, the size that counts as clipped, and both ends of the test that weights' sums fit a byte.

The short scenarios have only 8 beams, and so go by halves. We ran `updates` and `kills-in-switches` once each with 64 antennas, 96
beams and `RETUNE_KERNELS=avx2`. Through 7 failures, all 3,135 outputs were right; 524 were compared with the plain reference.
