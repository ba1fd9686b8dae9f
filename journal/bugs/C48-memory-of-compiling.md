# C48: compiling took a node to several times its memory

## Status

Fixed, as far as estimates can. It is what [C43](C43-starved-loop-beyond-memory.md) and [D11](D11-guests-and-compiling.md) left. No answer was wrong.

## How it showed

Found by an attack on the fix of [C43](C43-starved-loop-beyond-memory.md).

- A written stage with 1,001 scattered loads took up to 63 MiB to compile, where 23 were counted. With as many stores under an `if` it took up to 161, where 4 were.
- A row of 32 written stages with 100 `tan` each was fused into a loop that took 89 MiB, where 6 were counted.
- Nodes of eight cores and 160 MiB, restarted with eight slices of a large stage to compile, reached 320 MiB. With small loops, nodes of 128 MiB reached 132.

## Cause

A stage was counted by its steps alone, and a fused row not at all. Each worker that lacked a kernel compiled it at once, and the allocator kept what each thread had freed.
The pool was warmed up to the node's whole budget, including the part that was set aside for compiling. And each kernel kept its whole body.

## Fix

- One estimate serves stages and loops (`lang/src/compiling.rs`). It counts each number that is loaded or stored, more if it is scattered, and a store under a condition three times.
- A fused row may take 16 MiB beyond its largest stage, and a subgraph's loop 10 MiB.
- A node's threads take turns to compile whatever needs more than their share of a sixteenth of its memory, and then return the freed pages.
  Only what is larger than any subgraph's loop waits for such a large one.
- The pool leaves the program's share alone (`node/src/settings.rs`), and a kernel keeps only its body's arrays.

## Tests

`test_a_node_that_starts_with_many_slices_to_compile_stays_within_its_memory` in `tests/memory/test_compiling_memory.py` failed twice of twice without the fix.
Two in `lang/tests/main/compiling.rs` count what is allocated. With the old estimate and the old limit on rows both fail: 11 MiB where 6 were counted, and 84 MiB.

## Cost

A stage is counted as if its loads were scattered, since the slice is not known, so a very large one may be refused on a small node where it would have fitted.
Very long rows run as several loops. On a small node a worker may wait for another thread's compiling. None of this was timed.
`retune plan` prints the same for every shipped program.

The allocator can still keep about a tenth of a large compilation for each thread that has done one. Fused rows and loops come out of the reserve, which on the smallest nodes is less than they may take.

## What was tried and failed

Turns alone saved nothing, until the freed pages were returned. Turns for every process nearly doubled the time of a test of random graphs, so only nodes take them.

## Attacks

- **Only read, and nothing found:** no turn is taken within another, and its holder waits for no slot, so there is no deadlock. A panic leaves the turn free. The estimate of a loop cannot fall below zero.
- **Held:** no file in `programs/` is counted at more than 0.5 MiB with its default settings, and the first 4 MiB come out of the reserve. So none is newly refused.
- **Only read, and left:** a node runs one task more than it has cores, so small compilations can take one share beyond the sixteenth. The preparer may hold a turn at its lower priority while a worker waits.
