# Written stages

Users must add stages without a compiler on any node, and keep every promise: the same bits under any plan,
no way out of their memory, no endless loop.

## Independence is not checked; it cannot be broken

A stage that wrongly claims an independent axis gives bits that depend on the plan, the worst kind of bug here.
One way is to show the function whole tokens and prove from its indices that lanes never mix. That needs a
dependence analysis, which refuses good programs for reasons that are hard to explain. Instead the function is
written for one lane, and those axes take no index. There is nothing to prove, and the same fact makes
vectorising legal. The price is that a lane cannot know its own number, except from a table.

## One small body, under both back ends

The checker takes complex numbers apart, inlines calls, and spells out `//`, `%`, bounds checks and the loop
budget as ordinary scalar steps. So the interpreter is 130 lines and the two back ends have little to disagree
on. The weakness is that they share the checker's mistakes, which no differential test can see; tests against
hand-worked values, NumPy and SciPy cover that.

- **Faults.** Compiled code takes lanes, and fused stages, in an order of its own. Rather than make it word a
  fault, it only says "failed", and the interpreter repeats that chunk. A stage with state and with checks pays
  one copy of its state for each chunk.
- **NaN.** Processors and operand orders differ in which NaN they give. The language has no way to look at a
  NaN's bits, so it is enough to replace them when they are stored. Within a fused loop that costs nothing.
- **The parser** is Ruff's, and the file is checked on a stack of its own with limits on size and depth, since
  every node checks whatever it is sent.
- **The budget** bounds one lane. A firing of many lanes that each come close to it can take very long, and is
  not abandoned part of the way. A loop that never ends faults in its first lane.

## Speed

`cargo run --release -p retune-lang --example speed` times each stage of `bench/written/stages.py` against the
same loops in C, with fixed sizes, `restrict` and no checks, under gcc 12 `-O2`. It compares the answers too.
The figures are our speed over C's, as the median of five alternating rounds, on a shared Xeon and then on a quiet
AMD EPYC.

| stage | at first | now | EPYC | what it stresses |
|---|--:|--:|--:|---|
| detect | 1.86 | 1.87 | 3.73 | narrow complex integers |
| rotate | 1.10 | 1.08 | 0.86 | interleaved complex; gcc vectorises it too |
| fir | 2.58 | 2.58 | 2.30 | no axes, so vectors run along time |
| baseline | 5.24 | 5.30 | 5.75 | state in each lane; gcc leaves it scalar |
| biquad | 0.65 | 0.67 | 0.57 | one lane, with its state going through memory |
| demodulate | 1.13 | 1.15 | 1.13 | `atan2` |
| waves | **0.49** | 2.09 | 2.05 | `sin`, `exp`, `log` in f32 |
| waves64 | | 0.76 | 0.75 | the same in f64 |
| median | **0.48** | 0.67 | 0.86 | insertion sort: every lane its own loop |
| histogram | 0.52 | 0.76 | 0.70 | stores at computed indices |
| hash | 0.91 | 0.89 | 0.91 | 64-bit products |
| peak | 1.22 | 1.22 | 0.93 | a reduction within the token |

Two first guesses were wrong, and missed the target of a half.

- *Calling `libm` for each lane will do.* It took twice as long as glibc. `exp`, `log`, `sin` and `cos` in f32 are
  now series in ordinary steps, which vectorise. They are within two units in the last place, where `libm` is
  within about one. The rarer functions, and all of f64, are still calls.
- *Masks can vectorise anything, so always use them.* They can, but where each lane stores to an index of its
  own, picking lanes apart costs more than it saves. Such a body now runs scalar.

Both losers are in the commit before "Take exp, log, sin and cos four lanes at a time, and leave scattering
stages scalar". Cranelift's vectors have only 128 bits, so a library kernel in AVX-512 is still far ahead.

**Fusion.** Ten small stages, unfused time over fused, in two runs on the Xeon and one on the EPYC:

| unfused as | first run | second run | EPYC |
|---|--:|--:|--:|
| ten pieces of a plan, 64 MiB on one thread | 5.10 | 3.90 | 4.98 |
| ten kernels over a tile of 16 KiB | 3.30 | 3.16 | 3.45 |
| ten kernels over a tile of 512 KiB | 2.80 | 2.80 | 2.94 |

The last is short of three. Those ten kernels are already vector loops that never leave the cache, so fusion
saves only their loads, stores and NaN checks.

**Compiling.** From source text to every kernel of a plan takes 0.4 to 7.1 ms for the example programs, so
nothing is cached. That is with one beam in `kurtosis.toml`: laying out full weights is the library's cost.

## The fuzzer

`crates/lang/tests/main/fuzz.rs` writes chains of one to three random stages, over every type, with state, tables,
mismatched rates, guarded and unguarded faults, and input full of NaNs. It compares output, state and faults,
whole and on a random slice. Seeds 1,000 to 41,000 gave no difference; 4,828 of those programs faulted.

It found nothing, which was suspicious, so we planted five bugs: f64 NaNs left alone, lanes lost after a loop,
u32 converted as signed, a masked variable taken for shared, and state not saved for the replay. The 400 seeds of
the test suite caught each.
