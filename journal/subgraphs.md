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

`cargo run --release -p retune-exec --example graphs`, on a crowded AMD EPYC (load 75 on 32 cores), against gcc 12 `-O3 -march=native`. Both sides
are pinned to one core, timed in processor seconds, and checked bit for bit. Ours is a whole run, scheduler included, as `retune run` plans it: up to
16 frames in a unit. The last column is the same in units of one frame, which is what a cluster starts with.

| graph | stages | C, ns a token | times slower (range of 5) | target | in single frames |
|---|--:|--:|---|--:|--:|
| `one_pole` | 2 | 1.64 | 1.03 (1.01 to 1.03) | 2 | 1.15 |
| `two_pole` | 3 | 1.64 | 1.06 (1.04 to 1.06) | 2 | 1.18 |
| `soft_loop` | 2 | 2.67 | 1.09 (1.07 to 1.10) | 2 | 1.14 |
| `analysis_bank` | 17 | 0.35 | 1.09 (1.06 to 1.15) | 1.25 | 1.72 |
| `polyphase_bank` | 6 | 0.15 | **1.52** (1.46 to 1.60) | 1.25 | 2.91 |
| `subbands` | 17 | 2.69 | 0.87 (0.83 to 0.87) | 1.25 | 1.00 |
| `sort` | 82 | 0.87 | 0.33 (0.31 to 0.39) | 1.5 | 0.92 |
| `hadamard` | 386 | 1.22 | 0.65 (0.60 to 0.71) | 1.5 | 1.92 |
| `pipeline` | 300 | 15.0 | 1.10 (1.09 to 1.12) | 1.5 | 1.13 |
| `smoothers` | 200 | 263 | 1.16 (1.14 to 1.22) | 1.5 | 1.46 |
| `flag` | 1 | 1,415 | 0.95 (0.87 to 0.96) | 1.5 | 0.93 |
| `flag_by_rows` | 1 | 674 | **1.91** (1.78 to 1.95) | 1.5 | 1.99 |
| `limit` | 1 | 343 | 1.13 (1.00 to 1.20) | 1.5 | 1.21 |
| `requantize` | 1 | 248 | 1.44 (1.34 to 1.71) | 1.5 | 1.54 |
| `power` | 1 | 103 | 0.75 (0.74 to 0.82) | 1.5 | 0.78 |
| `normalize` | 1 | 603 | 0.76 (0.71 to 0.85) | 1.5 | 0.73 |

Other runs of this code, under more load, gave up to 1.26 for `analysis_bank`, 1.79 for `polyphase_bank`, 1.17 for `hadamard` and 2.27 for `flag_by_rows`.

- **`polyphase_bank`** is about as fast as memory in C: a frame takes it 10 µs. A task costs us about 14 µs, for naming it, handing it over and its ragged
  ends. That is what the last column shows everywhere, and a longer `frame` cures it. It explains only a part of the 1.52. We think that the rest is
  permutations, since our lanes are periods and so the input must be transposed, but have not shown it.
- **`flag_by_rows`** is the kurtosis stage against a twin whose loops were interchanged by hand. We keep the loops as they were written, and walk down 64 rows.
- **The kurtosis example** still takes 2.7 to 4.5 times as long as the chain alone (128 antennas, 64 beams, three pairs). We did not profile it. Its stage
  breaks the chain's kernel in two, so every spectrum passes through memory as `cf32`.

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
axes long enough for wide vectors. 4,000 random graphs gave no difference.
