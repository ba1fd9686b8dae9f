# Beams by residues, with AVX2

2027-01-10. Figures are core-seconds for a GB of input, from `RETUNE_KERNELS=avx2 cargo run --release -p retune-stages --example shapes` and `perf`.
The input is packed Gaussian noise of rms 18 from sources of three antennas, and the weights are full-range, unless a row says otherwise.
"Zen 3" is a virtual machine with AVX2 only that ran nothing else of ours. "Xeon" is an Emerald Rapids whose other hardware threads were all busy.

## The problem

At 40 GB/s, one of 200 machines has 6.3 core-seconds a GB for everything, and computing took 5.0. On 24 machines with Zen 5 the kernels took 2.3, and the 200 were of Zen 3's family.
So the cause is the processor. Profiles there showed no page faults, and starting helpers for each phase is 18 threads a second.
The one waste beside the kernels was an idle pool that spins to time its core, at 0.35.

With AVX2, [two products went by bytes](kernels-avx2.md) and one by halves. Bytes are twice as fast only while sums keep to 16 bits. With full-range weights a lane had to be
widened after six multiplications, and the voltages had to be measured and trimmed to allow even that. So a product by bytes cost nearly as much as one by halves.

## The choice

Let the 16-bit sums wrap, and get their lost bits from the third product, whose halves have seven bits to spare on each side.

- Bytes give `p = Σ wr·vr` and `q = Σ wi·vi` modulo 2¹⁶, in the two halves of one word.
- Halves give `Σ (wr + 47·wi)(vr + 47·vi) = p + 47·m + 47²·q` modulo 2³², where `m` is the beam's imaginary part.
- Those are 64 bits for three numbers. They fix them while `p` and `q` are within ±950,271 and `m` within ±1,540,095. Recovering them takes 16 operations for eight beams.
- The Cauchy-Schwarz inequality shows before each channel that they will be. For 512 antennas it does so up to an rms of 18. Louder voltages go in two or more chunks.

So both inner loops are bare, and the chunks, the search for the largest voltages and their fitted costs are gone. Pairs that could saturate are still taken out.

## Figures

Old and new took turns. Each figure is the median round of a turn.

| Zen 3 | c374c22e | now |
|---|---|---|
| the standard frame | 5.25, 5.39, 5.53, 5.34, 5.48 | 4.93, 4.59, 4.96, 4.68, 5.08 |
| default weights | 5.13, 5.00 | 4.77, 4.62 |
| rms 10 | 5.12, 5.00 | 4.62, 4.61 |
| rms 30 | 5.90, 5.97 | 4.67, 4.68 |
| rms 40 | 6.34, 6.18 | 5.39, 5.64 |
| rms 45 | 6.08, 6.47, 6.62 | 5.85, 5.70, 6.24 |
| rms 50 | 6.13, 6.42, 6.31 | 6.43, 6.09, 8.20 |
| rms 80, all by halves | 6.60, 6.58, 6.61 | 6.40, 6.13, 6.97 |
| 64 antennas and 32 beams | 2.23, 2.15 | 1.95, 1.87 |
| 37 antennas | 8.84, 8.63 | 7.68, 7.62 |
| one beam, which takes another path | 1.40, 1.38 | 1.45, 1.81 |
| the first version on 32 threads at once | 8.73 | 8.05 |

From rms 50 on there is no gain. The first version took out up to one word in five before it gave up, and lost 11% at rms 57. It now stops at one in eight, and early.

Twelve one-core nodes ran `main-sky.toml` flat out, in memory and undisturbed. They delivered 1,393, 1,577 and 1,309 MB/s at c374c22e, and 1,552, 1,619 and 1,812 now, with other changes too.

## What is left

| part of 4.8, on Zen 3 | takes | its limit |
|---|--:|--:|
| both products by bytes | 1.60 | 1.57, a bare loop |
| the product by halves | 1.43 | 1.40, a bare loop |
| arranging weights, measuring voltages, recovering and detecting beams | 0.45 | |
| the FFT | 0.46 | 0.26 |
| the filter | 0.30 | 0.17 |
| gains and the corner turn | 0.15 | |
| unpacking and transposing | 0.23 | |

The FFT's and the filter's limits count only their fused multiplications. The bits fix those.

**The filter bank with AVX-512 stays near 0.55, and misses the aim of 0.2.** That aim too counts only multiplications, on Zen 5's two units for them. With conversions and shuffles a byte takes
2.2 operations. On the Xeon, where those share two units with the multiplications, the profile gives the filter 0.25, the FFT 0.33 and the gains 0.09. At the pace of the beamformer's
bare loop in the same profile, their operations would take 0.21, 0.31 and 0.07. We had no quiet Zen 5 to profile. No machine that we were given had AMX, so there is still no kernel for it.

## Tried, or worked out and not built

| change | without | with | kept |
|---|--:|--:|---|
| residues in place of trimming, on Zen 3 | 5.38 | 4.84 | yes |
| the same on the Xeon | 10.08 | 8.80 | yes |
| transposing rows of two or three antennas from whole vectors, on the Xeon: that part alone | 0.14 | about 0.07 | yes |
| mixing the weights in place, after the bytes have used them, on the Xeon: that part alone | 0.35 | 0.32 | yes, for half the room |
| prefetching weights two panels ahead, not a channel, on Zen 3 | 4.84 | 4.88 | no |
| no prefetch of weights or voltages, on Zen 3 | 4.84 | 5.05 | no |

These were counted in operations for 32 complex terms, where trimming took 9.2 and residues take 8.5:

- Turning each weight by a quarter until its parts' sum fits a byte gives 7.5. But lanes must then be spectra, and each multiplication needs a load of its own.
- The ninth bit of that sum by tables gives 8.1, of which a ninth are loads that nothing hides.
- One level of Strassen's scheme for the halves gives 8.2, but needs panels twice as wide.
- Two products by halves and none by bytes cannot work. Whatever the bases, some small `p`, `q` and `m` give zero in both.
- Long chunks with a random checksum give 7.0, but would be exact only with high probability.

**Wrong guess:** by that count we expected 5%, and meant to keep trimming for smaller weights, where it needs only 7.7. Residues won there too: 4.97 against 5.27.
Bare loops run nearer to the processor's limit than short chunks do.

## How we know that the bits are right

A unit test recovers the ends and the middle of every multiple of 2¹⁶ within the limits, in all combinations. `limits.rs` puts voltages in proportion to a beam's weights, so that they reach
the bound, at and just beyond the limit for four lengths of chunk. Raising either limit by 0.2%, or the limit on pairs by one, fails a test. `shapes` prints the same digests as c374c22e for every case above.
