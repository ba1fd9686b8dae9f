# `fft` and `ifft` keep the filter bank's bits

## The problem

Only `channelize` had an FFT, behind a filter. A user who wanted coherent dedispersion wrote butterflies as a written stage, where local arrays end at 2¹⁸ elements.
A library stage must give the same bits on every processor, up to 2²² points.

## The options

| option | verdict |
|---|---|
| FFTW or RustFFT | Each picks its order of operations by processor, so the bits differ. |
| The filter bank's kernel as it is | It leaves channels in its own order of lanes, and makes a pass over all points for every three rounds. |
| The textbook four-step FFT | Its multiplication between the two halves is an extra step, and would put the split into the definition. |
| Radix 2 as the definition, and the four-step order only in the kernel | Chosen. |

Only the last was built.

## The design

The definition is [that of `channelize`](../docs/arithmetic.md#fft-and-ifft), from the same functions. The inverse swaps the parts before and after, so it needs no twiddles of its own.

Take N points as a matrix. The first half of the rounds of decimation in time are FFTs down its columns, with one twiddle for all lanes. After a corner turn the rest are FFTs down columns too, with a twiddle for each lane.
Every butterfly has the operands that the definition gives it, so the split is free to change. No round crosses lanes, and both halves use the filter bank's passes.
The late twiddles take a little more memory than the data, since one that is computed as a product would have other bits.

Transforms of under 256 points go one to a lane, and so do those of up to 4,096 that lie side by side.

## What each change gained

Nanoseconds for each point with AVX-512, on one core of a busy Xeon, in the `dev` profile. Each is the best of two or three runs, and the others were up to 70% slower. [The manual](../docs/performance.md#fourier-transforms) has the final figures.

| change | points | before | after | kept |
|---|---|--:|--:|---|
| Reverse bits by a table, and not by arithmetic | 64 | 1.19 | 0.97 | yes |
| The corner turn scatters rows to their places, which saves a copy (in b42d01d5) | 2¹⁴ | 1.68 | 1.56 | no |
| | 2²² | 5.92 | 7.45 | |
| Move 256 bytes of each row at a time, and not 128 | 2¹⁴ | 1.61 | 1.68 | yes |
| | 2²² | 6.53 | 5.92 | |
| Move 512 bytes, and not 256 | 2²² | 5.92 | 6.26 | no |
| A loop of its own to part two polarisations | 2¹² | 2.89 | 1.85 | yes |
| | 2²² | 9.45 | 9.13 | |
| With AVX2, 64 points go one to a lane, and not as a matrix | 64 | 2.49 | 1.70 | yes |

We had guessed that one copy fewer would always win. Scattered stores of 128 bytes wait for memory once the matrix has left the cache.

## What is left

- 2¹⁰ points take 30 fused operations each, which two units of 16 lanes could do in about one cycle. The kernel takes between two and three, since loads, stores and the corner turn are loops of their own. FFTW is quicker on 16 points, and level up to 2¹².
- At 2²² each point crosses to memory about five times: as input, twice at the corner, as a twiddle and as output.
- One transform uses one core. There is no half spectrum for real samples, no f64, and no length but a power of two.
- [pulsar.toml](../programs/pulsar.toml) took 2.2 core-seconds for 40 million samples of two polarisations, before the loop that parts them. Over half of that is its two written stages, and `dechirp` works out the same phases for every block. A `gain` with a table from NumPy would spare that, but the example would then need a second step.
