# C43: compiling a loop took a node to one and a half times its memory

## Status

Fixed. No answer was wrong, and nothing was lost. Compiling a loop still takes up to about 11 MiB, which comes out of a node's reserve.

## How it showed

Found by [the outside check](../promise-check.md).

In [the outside check](../promise-check.md#after-the-last-fixes), at a load of 200 to 370 on 32 cores. In `storm`, nodes of 256 MiB reached 381 and 390 MiB (seeds 13257929 and 13257935).
In `rolling` one reached 258 MiB as a drain began (seed 7196233). All three had the loop, 32 lanes and a lead of 5 s, and switches that took up to tens of seconds.
The memory rose in steps, over a minute or so.

## Cause

Not the feedback, but the compiler. The node's own accounts were printed beside the heap's: buffers took 60 MiB, and the heap up to 179 MiB, in bursts that followed each new plan.

The plans cut 32 lanes into slices of under 16, which do not fill a vector. Such lanes are written out, and vectors run across periods instead. With a `sum` over 100, a period then has up to 1,500 numbers,
and each takes some thirty instructions to gather. The limit on a period's work counted none of that. One loop took 59 MiB and 0.3 s to compile with 5 lanes, and 206 MiB and 2.3 s with 15. No plan counted it.

Starved cores only made it worse. A worker and the preparer then compiled different slices at once, and the allocator kept what each thread had freed.

## Fix

Once a period is written out, the memory for compiling it is estimated from its steps and its scattered loads and stores. Beyond 8 MiB (10 by the estimate of [C48](C48-memory-of-compiling.md)) its stages are parted into smaller loops, or left to their own kernels (`lang/src/subgraph/mod.rs`).
The same program's loops now take at most 11 MiB and 0.1 s, on 11 numbers of lanes from 1 to 32, under each instruction set.

## Tests

Two in `lang/tests/main/compiling.rs` count what is allocated. `tests/memory/test_compiling_memory.py` took a node of 56 MiB to 73, and now to 34. All three were seen to fail without the fix.
`test_privileged_a_starved_loop_under_faults_stays_within_memory` in `tests/memory/test_starved_loop.py` is seed 13257935 on two cores. Without the fix it failed in one run and reached 93% in another.
With it, both seeds kept every promise in six runs on one or two cores, where the worst node took 56% to 90% of its memory.
With the limit lowered to 60 and 250 kB, so that small loops are parted too, 250 random graphs matched the reference at each.

## Cost

A long period over few lanes runs as several loops, or as plain stages, which may be slower. That was not timed. No shipped program is parted differently when it is compiled whole,
and the loops of `--example graphs` are far below the limit.

## What was tried and failed

A limit on steps alone left 20 MiB, since Cranelift takes ten times as much for a scattered load as for another step.

Leaving bodies with many such loads to Cranelift saved only a fifth, and was dropped. One written stage with 1,001 of them takes 24 MiB to compile, of which [D11](D11-guests-and-compiling.md) counts 13. That was mended with [C48](C48-memory-of-compiling.md).

## Attacks

No test in the project showed that parted loops give the right bits. Now `subgraphs_that_were_parted_for_their_size_match_the_reference` in `exec/tests/main/subgraphs.rs` does, under random plans and each instruction set,
and a second test shows that its graphs have parted loops with state and without. It held. Guests are compiled by the same code, and none with a parted loop was staged.

The bound on memory did not hold for fused rows, for large stages, or for many threads at once: see [C48](C48-memory-of-compiling.md).

The test of the starved loop passed ten times of ten on two cores, shared with other work, and its worst node took 79% of its memory. It lost only its mark.
