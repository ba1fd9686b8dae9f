# The general stages

**The problem.** Some thirty kinds of stage, on fifteen element types, must give the same bits however a plan slices and
batches them. And their tokens are often single numbers, for which one call for each firing costs far more than the work.

**One definition that takes a batch.** Each stage is written once, for any number of firings in a row. The plain
definition is that with a count of one. The chain's way, a plain definition and a separate kernel, would have doubled the
code and given every stage a way to disagree with itself. The price is that the reference and the plans share this
arithmetic, so NumPy and SciPy check it separately (`tests/programs/test_general_stages.py`).

Nanoseconds for each input number; the least and greatest of three alternating rounds, on a busy machine, so trust only
the ratios (`cargo run --release -p retune-stages --example general_rates`):

| stage | token | one firing at a time | batched |
|---|---|--:|--:|
| scale | f32 | 75 to 104 | 0.32 to 0.48 |
| cast to f32 | i16 | 60 to 63 | 0.30 to 0.31 |
| decimate by 2 | f32 | 21 to 25 | 0.52 to 0.56 |
| smooth | f32 | 68 to 97 | 5.5 to 7.3 |
| fir, 64 taps | f32 | 254 to 279 | 6.7 to 6.9 |
| fir, 64 taps, decimate 8 | cf32 | 33 to 34 | 6.0 |
| resample 3/2, 49 taps | cf32 | 105 to 108 | 18.3 to 18.6 |
| fir, 64 taps, decimate 8 | f32[64] | 2.3 | 1.2 |
| sum along an axis | f32[64, 64] | 1.3 to 1.4 | 1.3 |

Batching matters for small tokens and not for large ones. Filters that change the rate of scalar tokens stay slow for
each multiplication (0.75 ns, against 0.11 without decimation), since their inner loop strides and has no vectors.
Splitting the read into phases first should mend that, and has not been tried. Nor have AVX2 versions of any of these.

**Five types to compute in.** A batch is converted to i32, i64, i128, f32 or f64, computed, and converted back, so a
stage is compiled five times and not for every pair of types. Range analysis picks the narrowest integer that is exact.

**NaN.** Rust does not say which NaN an operation gives, and a vector loop and its scalar tail may differ. So every
arithmetic stage writes one NaN, in its state too. The test feeds random bits, thick with NaNs and infinities, through
every valid combination of stage, types and overflow rule.

**Random programs use a hash, not these stages.** Sums and maxima forgive too much: a maximum rarely notices a window
that is one token out. `scramble` mixes every byte that it may read, its state, its table and the firing's number.
