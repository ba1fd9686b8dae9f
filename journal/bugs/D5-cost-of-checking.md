# D5: a stage file of 400 bytes exhausted the memory of every process

## Status

Fixed. The limits are for each program, so every guest has an allowance of its own. They are not tied to a node's `--memory`:
`retune check` of 16,000 small written stages, which is accepted, peaks at 159 MiB.

## How it showed

Found by the review of a789985, in its part on security.

`T1 = (T0, T0)`, `T2 = (T1, T1)` and so on doubled the checker's memory with each line, in every node, controller and client, and again at each restart.

## Cause

Values were copied whole wherever a name was used, and nothing counted their items.

There were siblings, because every limit was for one file or one stage. A long message was copied into each `assert`. Each of 16,384 stages could have its own copy of
a computed list of 2 MiB, or of a list among the parameters, and read a file of 256 KiB again.

An attack on the first fix found three more, with `retune check`. A file of open brackets took 575 MiB of stack in Python's parser. An axis with a name of 200 kB, which 9,000 later
streams copied, aborted it at 6 GB. And a program of long dotted keys took 528 MiB in the TOML parser.

## Fix

- Tuples, strings and the names of arrays are shared. A tuple has at most 20,000 items, with those of inner ones.
- All stages of a program draw on one `Allowance` (`graph/src/file/allowance.rs`) of 64 MiB and 20 s. It counts ports, lists among the arguments, checked bodies, constants,
  defaults of tables and messages; and source that is read, expressions, and what is computed ahead. These are estimates from the text alone, so all processes agree.
- The depth of a file is bounded from its tokens, and a program's sections are counted, before either is parsed. The names of ports and axes have at most 64 letters.

## Tests

Eight in `lang/tests/main/limits.rs`, and the case on a cluster in `tests/security/test_hostile_stages.py`.
Each was seen to fail without its part of the fix.

## Cost

A very large program that was accepted before may be refused now. Every shipped program passes, and so do 16,000 small written stages.

## What was tried and failed

Nothing.

## Attacks

46 written and 1,903 random repeating patterns of tokens, of 250 kB each, tried to get past the bound on depth through the parser's recovery from errors. None took over 46 MiB or crashed.
With the limits on depth, sections and names lifted, the last three tests of `limits.rs` fail. The 20 s are counted from the text, and no clock is read.

One attack succeeded. Each parameter that is a word fails as an expression, and a similar name was sought for it among all those above. 4,000 of them took 1.5 s, and 16,000 were stopped after 10 s.
No name is now sought among more than 256 parameters (`no_similar_name_is_sought_among_very_many_parameters`). 16,000 such words then took 0.1 s, as did 256 of 4,000 letters each.

Two limits are still missing. The allowance does not cover compiling: 60 stages of 1,000 `tan` each were checked in 0.7 s, and were still being compiled when they were stopped after 12 s, in 195 MiB.
And guests' allowances add up, bounded only by the size of a run's amendments; both are now [D11](D11-guests-and-compiling.md).
