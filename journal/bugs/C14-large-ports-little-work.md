# C14: a one-line written stage took gigabytes and half a minute to compile

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on computation.

`y[0] = x[0]` with `pop=1000`, followed by a `mean` over 1,000 tokens, took nodes with 256 MiB past twice that.

## Cause

A subgraph's loop has every firing of a period written out, and only their work at run time was limited. But each number on a port becomes a variable, used or not.

## Fix

A stage counts for its work or its size, whichever is greater (`lang/src/subgraph/stage.rs`). The size of a written stage is the numbers on its ports and in its tables,
or else its steps, variables and arrays: assignments were free as well. A library stage counts at least its results, which a `cast` did not.
A loop is not unrolled into more than 8,192 steps.

## Tests

`lang/tests/main/limits.rs`, `a_loop_does_not_take_in_many_firings_of_a_stage_that_is_large_but_does_little`, which failed before; and the case on a cluster in
`tests/programs/test_computation.py`.

## Cost

Some graphs become several loops where they were one. The effect on speed was not measured.

## What was tried and failed

Nothing.

## Attacks

A `push` or `peek` of 1,000, a local array of 200,000 elements and nested empty loops, each before a long `mean` or `decimate`, compiled and ran in under 60 MiB and 1.3 s.

A stage that really is large still costs much. One with 1,000 branches, each around a `sin`, is accepted and took 252 MiB and 1.3 s. That is bounded by the limits on a stage,
and not by a node's `--memory`.
