# A5: a written stage read and wrote outside its tokens

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on security.

One read named an axis, and a later read had it at another length among its `...`. `retune check` accepted that. The compiled loop ran over the longer
axis in every array, so it copied the heap into its output, and as a guest it corrupted its host's output.

## Cause

When `...` was first bound, its axes were not compared with those that had been named. All later steps found independent axes by name alone.

## Fix

There are now three checks, and none relies on another.

1. The checker refuses the stage at its line (`lang/src/check/ports.rs`).
2. The graph refuses a stage of any kind in which an independent axis has two lengths, over its reads, writes, tables and state (`graph/src/builder/sizes.rs`).
3. Before a loop is compiled, each array's dimensions, element size and lanes are held against the shapes and rates (`lang/src/jit/bounds.rs`).
   A written stage that fails this has a fault, so no node dies. A subgraph that fails it is left to its stages' own kernels.

The third does not prove again that each index lies within its array's dimensions. That still rests on the ranges in `ir/builder.rs`, and on checks at run time.

## Tests

- `lang/tests/main/errors.rs`, `an_axis_has_one_length_whether_it_is_named_or_among_the_others`, which failed before the fix.
- `lang/src/jit/bounds.rs`: twelve ways in which a port may be too small.
- `exec/tests/main/axes.rs` draws written stages whose two reads have different shapes, with random names and `...`.
- `tests/security/test_hostile_stages.py`: the reading stage and the writing guest.

## Cost

A program of this kind that was accepted before is now refused.

## What was tried and failed

The third check was too strict at first. A state variable may be narrower than its slot, and the unused placeholder of a computed list claimed one element.
The random programs found both.

## Attacks

The ranges that `jit/bounds.rs` trusts held. 2,484 random index expressions, over all integer types and with 1, 16 and 19 lanes, were compiled and compared with a model in Python,
at inputs on the edges of each type. Every index in range gave the right element, and each of 3,920 inputs that led outside the array, or to a division by zero, gave a fault.

With the third check switched off, its unit test fails.
