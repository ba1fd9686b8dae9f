# G15: on starved cores, while input flows, a `drain` or a switch could take over 25 s

## Status

Fixed, with [C43](C43-starved-loop-beyond-memory.md). The preparer still gives way to workers that get their cores, so a written stage that takes seconds to compile still holds up an order on a starved core.

## How it showed

Found by [the outside check](../promise-check.md).

In the scene `rolling` of [the outside check](../promise-check.md#after-the-last-fixes), seed 7196233, in two runs of two beside six others on eight cores, and in one of one with the whole cluster on one core. On two cores it passed.
In the record that was read, the drain's plan stayed proposed for all 25 s while input and output kept their rate. In a `storm` on two cores, an order had not returned 30 s after the faults had ended.

## Cause

The drain's plan had slices of 8 lanes, whose loops took 0.3 s or more of a core each to compile, on every node. In the run that was traced, a node's heap grew slowly through all 25 s, as it does while a loop is compiled.
At the preparer's priority, with the whole cluster on one core, that was too long.

## Fix

That of C43. Those loops now take about 15 ms.

## Tests

`test_privileged_a_drain_returns_on_a_starved_core` in `tests/memory/test_starved_loop.py`. Its run failed once more just before the fix, and kept every promise in seven of seven with it.

## Cost

See C43.

## What was tried and failed

Nothing.

## Attacks

Its test passed ten times of ten on one core, shared with other work. It lost only its mark.
