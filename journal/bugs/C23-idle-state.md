# C23: a state that seldom changed was copied for every unit

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on large programs.

A stage with 4 MiB of state fired once in 800 frames. Nodes with `--memory 192MiB` reached 760 to 1,000 MiB. A switch that split the state took them to 380 MiB.

## Cause

Until its stage fires, a state has the same name in every unit, so each admitted task took it from the cache at once. But each unit gave out a fresh copy,
which replaced the cached one, and after a split each task had its slice cut anew. The tasks held hundreds of copies, and one was counted.

## Fix

A task passes on the buffer of a state that has not fired (`exec/src/schedule.rs`). A slice of a state is cached once it has been cut (`node/serve.rs`).

## Tests

`tests/memory/test_idle_state.py`. Its two tests of this bug failed before, and pass now.

## Cost

None.

## What was tried and failed

Nothing.

## Attacks

Only read. A task copies its state before any kernel runs (`exec/src/step.rs`), so the shared buffer is never written to.
