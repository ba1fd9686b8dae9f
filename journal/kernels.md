# The chain's kernels

## The problem

A frame is 64 MiB of input and 34.4 G real multiply-adds of beamforming. A loop of nothing but `vpdpbusd` does 378 G of
them a second on our Emerald Rapids core (2.95 GHz), so beamforming alone takes at least 91 ms. The yardstick takes 137 ms
for that and 36 ms for the filter bank: 385 MB/s. It reads its input in its own layout and sums powers in floats. We have
to gather input from the parts in which it arrived, and sum exactly.

Unless said otherwise, figures are milliseconds for a standard frame on one core, the best of 5 to 11 runs. Options took
turns within one process, on a shared machine with a load of 5 to 10 on 32 cores. "Front" is channelize and correct, and
"back" is beamform and detect. The 16 sources have 4 to 128 antennas, most of them odd counts.

## Where it stands

| input | front | back | all | MB/s |
|---|--:|--:|--:|--:|
| 32 sources of 16 antennas | 36 | 84 | 120 | 559 |
| 200 sources of 2 or 3 | 41 | 85 | 126 | 534 |
| 16 sources | 45 | 85 | 129 | 519 |
| one source of 512 | 53 | 84 | 137 | 490 |

`bench/chain.sh` with the yardstick, five rounds in turn, while other work kept the load between 58 and 130:

    MB/s on one core                            worst median   best  of the first
    yardstick                                     331    388    398          100%
    avx512, 16 sources                            492    510    531          132%
    avx-vnni, 16 sources                          229    234    246           60%
    avx2, 16 sources                              127    129    134           33%
    avx512, 200 sources                           531    532    535          137%
    avx512, 1 source                              473    488    535          126%
    avx512, 16 sources, full-scale weights        408    445    463          115%
    avx512, small shape, 4 sources               1200   1204   1228          310%
    1 thread 443 MB/s, 16 threads 6634 MB/s: 15.0 times
    1 thread 477 MB/s, 16 threads 6108 MB/s: 12.8 times
    1 thread 481 MB/s, 16 threads 6915 MB/s: 14.4 times

An earlier run, with the load rising from 64 to 110, was worse: 460 MB/s against the yardstick's 345, 385 with full-scale
weights, 118 with AVX2, and only 8.0 to 9.2 times on 16 threads. We have no run of 16 threads on an idle machine.

Packing the weights takes 0.11 to 0.13 s. It took 0.7 to 0.9 s whenever the virtual machine had to be given those pages
afresh; the profile then shows the time in the operating system, clearing them. The default weights take 0.17 s to make.

## Beamforming

**Weights are stored once,** real and imaginary parts as separate matrices, and one routine multiplies real matrices. The
yardstick stores each weight twice so that one product gives both parts of a beam, and so reads 512 MiB a frame.

**Three products for four.** Gauss's trick needs the sums re + im, which have nine bits. With AVX2 we can fall back on 16-bit
values, so it always applies. With VNNI it applies when the data leave room:

| | back |
|---|--:|
| three products, voltages of rms 18 (hardly any sum wraps) | 85 |
| three products, rms 30 (about 1 sum in 400 wraps and is mended) | 94 |
| four products, because voltages of rms 37 wrap too often | 109 |

(These three ran at a load near 80.) So mending breaks even at about 1 in 140, and we give up at 1 in 256. Weights are
known in advance, and a channel with any sum that does not fit takes four products. We chose a modulus of 89 for the default
weights so that they fit. **That choice is worth about 20 ms, so the benchmark also reports full-scale random weights.**

Thought through but not built:

- Halving the weights' sums and multiplying by the lost bit through tables would serve any weights. By a count of
  instructions it makes 3.4 products of 4, before its own loads.
- Strassen's scheme adds four voltages together, and such sums would wrap too often to mend.
- Winograd's pairing trades multiplications for additions, which use the same two ports.

**Prefetching** the next channel, from the inner loop:

| | back |
|---|--:|
| no prefetch of weights | 111 |
| every second line, hoping that the processor fetches its neighbour | 105 |
| every fourth line | 110 |
| every line, as fast as the loop turns | 91 |
| every line, spread evenly over the channel's work | 85 to 87 |
| the same, with a tighter loop to load voltages (kept) | 84 |
| one channel's weights used for all, so no traffic: the limit | 82 |

Drawing voltages into the nearest cache ahead of the product gained nothing, and neither did keeping them all there.
The product runs at about 90% of the processor's peak.

## The filter bank

**The FFT is defined as radix 2** with butterflies of six fused operations: 28 operations a point, against about 26 for
radix 4. It takes four lines to write down, and any number of its rounds can share registers with no change in the bits. So
a pass does three rounds. With AVX2 that spills registers, and is still about 4 ms faster than two. A 1,024-point FFT for 16 antennas and 4 spectra is 512 KiB, so it goes as
32 rows and then 32 columns of 16 KiB each.

| change | front without | front with | kept |
|---|--:|--:|---|
| prefetching the next tile's samples | 53.9 | 50.7 | yes |
| storing voltages past the caches | 55.3 | 50.7 | yes |
| drawing the filter's bit-reversed reads near, two points ahead | 53.2 | 46.7 | yes |
| clamping and testing for NaN only if the gains could need it | 46.7 | 44.7 | yes |
| gathering four rows in one loop (200 sources) | 44.3 | 40.9 | yes |
| drawing the filter's writes near | 46.8 | 46.7 | no |
| drawing the next column near | 46.3 | 46.7 | no |
| prefetching the next group's first tiles | 44.7 | 44.7 | no |
| prefetching wide parts out of order, to fool the processor's own prefetcher | 45.5 | 47.3 | no |
| gathering 32 antennas at a time: 16 sources | 47.0 | 46.7 | no |
| the same: 4 sources of 128 | 51.2 | 48.0 | no |
| the same: 32 sources of 16 | 37.6 | 39.4 | no |

The last is in the history as "Gather samples in bands of 32 antennas", a tidied copy of what was timed. The first kernels, with unpaced prefetches and a clamp
for every voltage, took 142 ms in all, and are "Run the chain in kernels for AVX-512, AVX2 and any other processor".

**Wrong guess:** we expected 200 narrow parts to be the hard case. Wide ones are. A group uses 32 bytes of each sample, so a
wide part's lines are fetched two to four times. Bands of 32 antennas should have halved that, and did not pay; our reading is
that they overfill the 2 MiB cache. With no gathering at all the front takes 32 ms, so up to 13 ms are still to be had there.
Sources that cut their blocks into strips of 16 antennas would get 9 of them.

## The other variants

All are one generic kernel over about twenty vector operations. AVX2 was at first held to 16-bit products, because its
instruction for bytes saturates, and the figures above are from then. [It now multiplies bytes](kernels-avx2.md) where it can.
The portable product first relied on the
compiler to vectorise arrays; a frame took 13 s, and 5.4 s with the `wide` crate. On x86 most of what remains is calls to
`fmaf`, which an ARM processor has as an instruction. We have had no ARM machine or toolchain to try it on: the code for other
processors has only been compiled and run on x86.

## How we know that the bits are right

Every variant of every kernel is compared with the plain definitions on 200 random shapes, slices, batches and scatterings,
with usual, full-scale and extreme values. Taking out the mending of wrapped sums, or the clamp for wild gains, fails those
tests. The reference equals a float64 NumPy model exactly, once gains are nudged so that no voltage is within 2·10⁻⁴ of a tie.
