# The schedule inside a piece

**The problem.** A piece may have any rates, loops and history, and should run from cache with no queues.

**Tiles count firings, not fronts.** The obvious schedule steps from one front to the next. But a task's history
would all fall into its first step (57 of the standard chain's 64 spectra), and batches would be out of step with
the kernels' own. So each segment starts at its own first firing, and in each step does a tile's worth, or as much as
has been written for it. Loops need nothing more: segments take turns until none can move.

**Buffers** are linear, and drop their oldest tokens only when room runs out. Rings would save that move, but a
window that wraps must be copied or cut in two. A stream that the task makes is written straight into its result.

**Table versions** cut a batch where they start. If one starts in the middle of a fused kernel's firing, the
chain is broken after that stage for this one task, and those kernels are not kept: they would double the weights
in memory for the sake of one frame. The plain definitions would need no new kernel, but are far slower.

## The size of a tile

Milliseconds for one frame of channelize + correct on one core, the least of five units, in three rounds taken in
turn on a shared machine (`cargo run --release -p retune-exec --example layouts -- programs/kestrel.toml 12 N`):

| spectra in a batch | all antennas | in 12 slices |
|---|---|---|
| 32 (N = 0, chosen) | 78, 78, 78 | 65, 67, 64 |
| 16 (N = -1) | 83, 80, 82 | 66, 68, 65 |
| 4 (N = -3) | 97, 95, 95 | 74, 73, 76 |

We had guessed that a quarter of a kernel's time is fixed for each batch, which predicts 2.75 times the cost in
the last row. It is nearer 3%, and the cost model now says so.

## Threads

A local run admits tasks within a window of the oldest unfinished one and starts the oldest that is ready.
`cargo run --release -p retune-exec --example threads -- programs/kestrel.toml 16`, with input in memory and other
work on the machine: 435, 453 and 421 MB/s on one thread, and 14.9, 13.2 and 15.1 times that on 16.

`retune run` on a 12.9 GB file in memory did worse, on a machine whose load rose from 19 to 44 meanwhile: 40.8 s on
one thread, and 4.2, 8.6 and 6.0 s on 16, with the same output. Of each, 1.3 s or more is a run of one frame, mostly
making and arranging the weights on one thread. It held 0.7 GB on one thread and 2.9 GB on 16. This needs a quiet machine.
