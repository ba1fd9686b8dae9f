# Subgraphs and wide vectors

2027-01-04, and 2027-01-05. Small stages of a piece, written or from the library, are compiled into one loop over their static schedule.
A small back end of our own emits 16 lanes at a time with AVX-512, and 8 with AVX2. Cranelift does all that it declines.
The bits are unchanged, and a user installs nothing more.

## The problem

Graphs of many small stages gave the right bits slowly. Against C, a feedback loop with a delay of one or two was 130 to 240 times slower,
since its stages took turns on batches of one token. Banks of short filters were 3 to 8 times slower, and hundreds of tiny stages 2 to 6 times,
since every stream went through memory. And Cranelift's vectors have only 128 bits.

## One loop for a period

A *period* is the least number of firings of each stage that leaves every inner stream as full as before. The compiler asks for each number
that leaves the subgraph in one period, and inlines the firings that it needs. A request passes straight through a split, join or reshape, so
those cost nothing, and a filter's outputs that a `decimate` drops are never computed. Without state, vectors run across periods. With state or
short feedback the loop is serial, and keeps both in registers.

- **No stage is defined twice.** A library stage's plain definition is generic over its number type. Running it on symbols gives its formula,
  and running a movement on labelled elements gives its permutation.
- **The loop does only whole periods.** Tasks begin and end anywhere, so the stages' own kernels do the firings before and after, and tapes and
  state are the same at the hand-over. We considered padding the ends with zeros. That is simpler without state, but cannot give an exact carry, so
  it would have meant two mechanisms.
- **Size.** A period that would take over about 10 MiB to compile is parted into smaller loops. See [C43](bugs/C43-starved-loop-beyond-memory.md).
- **Faults.** The loop knows only that something failed. The task is then run again without loops, and reports as it always did.
- **NaN.** Arithmetic stores one NaN, and movement keeps every bit. So each inlined value remembers which it came from.

## Ways round 128 bits

| option | what it adds to an installation | speed |
|---|---|---|
| Call a C compiler on each node | a compiler on every node | that of the twins |
| LLVM | a library of over 100 MB, matched to the system | not built |
| Precompiled wide primitives over tiles | nothing | Not built. Each operation costs two loads and a store, which by our estimate is no faster than Cranelift's fused 128 bits. |
| **Our own back end** | nothing; the binary gains the crate `iced-x86` | below |

Only the last was built, so the others are judgements and not measurements. It is small because `regalloc2`, which Cranelift brings already, assigns
the registers, and `iced-x86` encodes. It declines calls to `libm`, loops of unknown length and scattered stores. ARM still has 128 bits.

**AVX2** shares the back end. About fifty instructions differ only in width, and a table translates them. Truths are vectors instead of opmasks. Its
permutations are cheap only within each half of a vector, so strided memory is loaded by halves, and each half is transposed by itself. Products and signed
shifts of 64 bits, and conversions of unsigned and 64-bit integers, are made up of other instructions. We did not build the simpler way, two AVX2 vectors for each
of AVX-512's, because it leaves eight registers.

## Rows, not columns

A stage is written for one lane, so `for v in x` walks down a column of large tokens. That is as fast as the same loop in C, but took twice as long as C with its
loops interchanged by hand. The compiler now makes that interchange, over strips of up to 512 lanes. If a loop sets all of a write, lanes that skip it store zeros there,
which saves a pass to zero the write. For the kurtosis stage, the time against the interchanged C fell from 1.97 to 1.12 with AVX-512, and from 2.27 to 1.17 with AVX2.

A lone stage with state had the same trouble, since its loop kept the state in registers and so went down columns. With 128 lanes or more it now goes by rows.

## Figures

`cargo run --release -p retune-exec --example graphs`, on a very crowded AMD EPYC, against gcc 12 `-O3 -march=native`. `RETUNE_KERNELS=avx2` holds both
sides to AVX2, on the same processor. Both sides are pinned to one core, timed in processor seconds, and checked bit for bit. Ours is a whole run,
scheduler included, as `retune run` plans it, with many frames in a unit. A cluster starts with units of one frame, which are shown too.

| graph | stages | target | AVX-512: times slower (range of 5) | in single frames | AVX2 | in single frames |
|---|--:|--:|---|--:|---|--:|
| `one_pole` | 2 | 2 | 1.03 (1.02 to 1.05) | 1.19 | 1.08 (1.07 to 1.10) | 1.23 |
| `two_pole` | 3 | 2 | 1.08 (1.06 to 1.15) | 1.27 | 1.09 (1.07 to 1.12) | 1.25 |
| `soft_loop` | 2 | 2 | 1.10 (1.08 to 1.11) | 1.18 | 1.07 (1.06 to 1.13) | 1.21 |
| `analysis_bank` | 17 | 1.25 | 1.07 (1.00 to 1.10) | 1.78 | 0.85 (0.84 to 0.89) | 1.15 |
| `polyphase_bank` | 6 | 1.25 | **1.54** (1.32 to 1.57) | 2.44 | **1.88** (1.76 to 1.94) | 2.99 |
| `subbands` | 17 | 1.25 | 0.87 (0.83 to 0.89) | 0.97 | 0.73 (0.72 to 0.86) | 0.80 |
| `sort` | 82 | 1.5 | 0.35 (0.32 to 0.39) | 0.93 | 0.74 (0.68 to 0.82) | 2.00 |
| `hadamard` | 386 | 1.5 | 1.23 (1.17 to 1.27) | 2.89 | 0.93 (0.81 to 1.80) | 2.27 |
| `pipeline` | 300 | 1.5 | 1.14 (1.12 to 1.15) | 1.16 | 1.10 (1.03 to 1.10) | 1.11 |
| `smoothers` | 200 | 1.5 | 1.26 (1.20 to 1.42) | 1.58 | 1.30 (1.20 to 1.37) | 1.42 |
| `flag` | 1 | 1.5 | 0.50 (0.46 to 0.64) | 0.44 | 0.40 (0.38 to 0.50) | 0.41 |
| `flag_by_rows` | 1 | 1.5 | 1.20 (0.67 to 1.30) | 0.79 | 1.05 (0.82 to 1.10) | 1.07 |
| `kurtosis` | 1 | 1.5 | 0.84 (0.67 to 0.94) | 0.87 | 0.67 (0.55 to 0.71) | 0.67 |
| `limit` | 1 | 1.5 | 0.97 (0.52 to 1.26) | 0.74 | 0.97 (0.87 to 1.01) | 1.06 |
| `requantize` | 1 | 1.5 | 0.75 (0.49 to 1.15) | 0.64 | 1.11 (0.95 to 1.31) | 1.31 |
| `power` | 1 | 1.5 | 0.54 (0.32 to 1.19) | 0.58 | 1.20 (1.00 to 1.39) | 1.23 |
| `normalize` | 1 | 1.5 | 0.50 (0.31 to 0.54) | 0.46 | 0.53 (0.51 to 0.55) | 0.55 |

Earlier runs gave up to 1.16 for `analysis_bank`, 1.76 and 1.93 for `polyphase_bank`, and 1.41 for `requantize`.

- **`polyphase_bank`** misses. C puts the four filters side by side in a vector, and needs no permutation. Our lanes are periods, so we transpose the input: 88
  permutations for 96 sums and products with AVX-512, and with AVX2 62 spills and reloads as well. In profiles the loop alone took 1.2 to 1.3 times C's time, and
  1.5 with AVX2. The rest is the scheduler. Longer units and other distances of prefetching changed nothing that we could measure. The cure is to find stages
  that are alike and give each a lane, which we have not built.
- **Single frames** of the quickest graphs take C about 10 µs, and a task costs us about 14 µs. A longer `frame` cures that.
- **`flag_by_rows`** and **`kurtosis`** are timed against C whose loops were interchanged by hand. The second is the stage of `programs/kurtosis.py`.
- **The kurtosis example** as a whole still takes 1.9 to 2.9 times as long as the chain alone, and 1.3 to 2.2 with AVX2 (`--example layouts`, three pairs each, by the clock).
  Its stage breaks the chain's kernel in two, so each frame passes through memory twice as 256 MiB of `cf32`. Running the first three stages on a few antennas
  at a time should cure that, and has not been built.

## What failed, and wrong guesses

- *Cutting at every peek will do.* A split before filters then made a second pass over memory, and `polyphase_bank` was 4.7 times slower than C. Now
  a reader may peek through stages that only move numbers, and only two windows are transposed, with the others shifted out of them. That gave 2.6.
- *The processor will prefetch.* A long body leaves it few loads in flight. Prefetching 1 KiB ahead gave 2.4, and 4 KiB gave 1.9.
- *A tile is the right batch.* Tiles are sized for stages that pass everything through memory. Whole chunks of 256 KiB took `analysis_bank` from 1.45 to about 1.1.
- *One pass over 16 MiB is long enough to time.* It takes 2 ms, much of which was starting threads on cold cores. Until the benchmark was pinned and went
  round its input eight times, the quickest graphs looked up to twice as slow. A short run is still that much slower.

## How we know that the bits hold

`crates/exec/tests/main/subgraphs.rs` builds random graphs of library and written stages, with loops, delays, splits, changing tables and NaNs, and runs
them whole and under random plans against the reference. A second test shows that they contain each kind of subgraph. The fuzzer of written stages now has
axes long enough for wide vectors. 4,000 random graphs gave no difference with AVX-512. Both tests now run under each instruction set, and another tries every conversion
between types at the numbers where a shortcut would round twice.
