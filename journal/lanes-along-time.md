# A filter bank along time, and three products for any weights

2027-01-08. Figures are core-seconds for a GB of input, from `cargo run --release -p retune-stages --example shapes` and `perf`.
Unless said otherwise, the input is packed Gaussian noise of rms 18 from sources of three antennas, and the weights are full-range.
"Zen 5" has AVX-512, and was so crowded that its speed varied twofold. "Zen 3" has only AVX2 and ran nothing else of ours;
there old and new took turns three times, and each figure is the best round of a turn.

## The problem

The filter bank gave each antenna a lane. So narrow sources' samples were gathered a few bytes at a time, two antennas cost as
much as 16, and an FFT needed 512 KiB. Full-range weights took four real products, where smaller ones take three.

## Where it stands

| Zen 3 | before | after |
|---|--:|--:|
| the standard frame | 5.94, 5.84, 5.93 | 5.69, 5.57, 6.15 |
| the same, later, on a busier host and with a tighter product of halves | 5.85, 6.72, 7.03 | 8.18, 5.63, 5.45 |
| the same, on 32 threads at once | 9.86, 8.32, 9.30 | 8.35, 8.59, 8.76 |
| sources of 32 antennas | 5.43, 5.56, 5.53 | 5.40, 5.30, 5.63 |
| one beam | 1.76, 1.73, 1.72 | 1.39, 1.42, 1.38 |

So **AVX2 gains 1.05 to 1.08 times, and the aim was 1.15.** On Zen 5 the standard frame took 2.04 against 2.84 in turn (and 2.40 to 2.60 in earlier runs of the old code),
and 3.03 against 3.39 when both shared one core: 1.1 to 1.4 times.

Whole nodes on Zen 3, at bccd3e95 and at eeefe843, which has other changes too. The options were
`--in-memory --undisturbed --encrypted --nodes 4 --rate 250MB/s --warm-up 3 --hold 8`.

| | before | after |
|---|--:|--:|
| `main-sky.toml` | 7.67, 7.88, 7.85 | 7.27, 7.47, 7.53 |
| `main-narrow.toml` | 8.90, 9.90, 9.82 | 8.72, 9.06, 9.21 |

With plain input from one source, and default weights:

| | Zen 3 before | after | Zen 5, times as fast (one pair) |
|---|--:|--:|--:|
| 512 antennas, one beam | 1.64 | 1.38 | 0.94 |
| 2 antennas, one beam | 10.6 | 1.64 | 6.2 |
| 37 antennas | 7.8 | 7.8 | 0.90 |
| `integrate` 4, and 1 | 5.67 | 5.18 | 1.29, 1.79 |
| 64 antennas, 32 beams | 2.15 | 2.02 | 0.88 |
| the same with 32,768 channels | 3.74 | 2.77 | 0.82 |
| with 64 channels | 1.95 | 1.91 | 0.79 |
| with 8 channels | | | **0.36** |

**Two things became slower.** With fewer channels than two vectors have lanes, the spare lanes are idle. And on Zen 5 wide plain
tokens took 0.4 to transpose. Those runs took 16 feeds at a time, and so fetched each line twice. Zen 3's took 32, as we now do.
[A later entry](few-and-many-channels.md) takes up both.

## The filter bank

Each strip is unpacked a page at a time, and transposed in registers into a series for each feed. A coarse delay is then only an
offset. Sources could have done the transposing, but that needs a new format, and plain input and stored blocks need this code anyway.

| change | part | without | with | kept |
|---|---|--:|--:|---|
| lanes along time, and nothing else | a frame, Zen 5 | 2.52 | 2.47 | yes |
| narrow sources take turns in the same series, and prefetch only the next | unpacking, Zen 5 | 0.13 | 0.03 | yes |
| guessing where later pages begin, and walking only those needed | finding pages, Zen 5 | 0.055 | under 0.02 | yes |
| storing voltages in the FFT's order, so that writes are sequential | the corner turn, Zen 3 | 0.19 | 0.06 | yes |
| small FFTs in batches | 64 channels against the old code, Zen 5 | 0.47 times | 0.79 times | yes |
| holding powers until they fill cache lines | `detect` with `integrate` 4, Zen 5 | 0.72 | 0.13 | yes |
| small arrays' beams with a spectrum in each lane | beams of 2 antennas, Zen 5 | about 5 | 0.52 | yes |
| eight vectors in the last pass, not four | one beam, Zen 3 | 1.39 | 1.37 | yes |
| prefetching the next feed's series | one beam, sources of 32, Zen 3 | 1.32 | 1.33 | no (095f4f60) |
| no prefetch of wide plain tokens | one beam, Zen 3 | 1.38 | 1.40 | no (095f4f60) |

**Wrong guess:** we took the new arithmetic for the gain. Alone it gained nothing, because 16 spectra of 16 feeds overflow the second cache.

## The beamformer

With AVX-512, a weight's sum of parts is split into a byte and a bit, and the bits look up sums of voltages. Four products took 1.51.
Two now take 0.75 and the third 0.43, plus 0.08 for the tables and the splitting. We split on the fly, since stored bits would add an eighth to the weights.
We left the plain product's loop alone: it has no spills, and runs at the rate measured for the instruction.

With AVX2 the third product goes by Winograd's pairing: 1.64 to 1.74 with its widening, against 1.96 to 2.02.

**Wrong guess:** Zen 3's loops ran a quarter slower than we had counted, and we blamed the broadcasts. Bare loops take the same time with six
kinds of broadcast or plain loads: 1.57 for both products of bytes, and 1.40 for the paired one. So **3.0 is the limit there,** and ours take 3.7.
Unrolling each chunk of the bytes' products took 2.19 to 2.30 against 2.07 to 2.35, and was taken out again (827cc817).
In C++, for the third product alone: halves 1.70, Winograd 1.58, Strassen 1.72, both 1.67, two levels of Strassen 1.84, and tables 2.56.

We had no processor with AMX, so there is no kernel for it.

## Packing

We kept the Rice code, and so the format. Pairs in 13 bits take 82.6% against 80.9%. With the look-ahead, which is cut at 8,192 rows, and 0.035 of
output and framing, a byte would cross between hosts 0.96 times in place of 0.945. And in C++ on Zen 5, from memory, pairs and a tuned Rice both packed in 0.16.

The packer now prefetches, joins words of a tail before it appends them, and finds misfits with less work. On Zen 3, for three antennas, packing took
0.16 to 0.22 against 0.21 to 0.28, and unpacking 0.11 to 0.14 against 0.16. **That is 1.3 times, and the aim was 2.** That version (827cc817) looked again at
each lane with a misfit, which made the load test's even noise 13% slower. We went back to a flag for each byte, and have not timed that on Zen 3.

## How we know that the bits are right

The tests compare every variant with the plain definitions, and `shapes` printed the same digests as the old kernels for every case above.
They caught one mistake on the way: with two polarisations and under 64 channels, `correct` wrote beyond a row.
Raising the limit on a table's range by one also fails a test.
