# D5: a stage file of 400 bytes exhausted the memory of every process

## Status

Fixed. The limits are for each program, so every guest has an allowance of its own.

## How it showed

`T1 = (T0, T0)`, `T2 = (T1, T1)` and so on doubled the checker's memory with each line, in every node, controller and client, and again at each restart.

## Cause

Values were copied whole wherever a name was used, and nothing counted their items.

There were siblings, because every limit was for one file or one stage. A long message was copied into each `assert`. Each of 16,384 stages could have its own copy of
a computed list of 2 MiB, or of a list among the parameters, and read a file of 256 KiB again.

## Fix

- Tuples, strings and the names of arrays are shared. A tuple has at most 20,000 items, with those of inner ones.
- All stages of a program draw on one `Allowance` (`graph/src/file/allowance.rs`) of 64 MiB and 20 s. It counts ports, lists among the arguments, checked bodies, constants,
  defaults of tables and messages; and source that is read, expressions, and what is computed ahead. These are estimates from the text alone, so all processes agree.

## Tests

Five in `lang/tests/main/limits.rs`, each of which failed before, and the case on a cluster in `tests/regressions/access/test_hostile_stages.py`.

## Cost

A very large program that was accepted before may be refused now. Every shipped program passes, and so do 16,000 small written stages.

## What was tried and failed

Nothing.
