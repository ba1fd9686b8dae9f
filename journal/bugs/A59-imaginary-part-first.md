# A59: samples that were described as (im, re) were stored with their parts swapped

## Status

Fixed.

## How it showed

Found by an independent tester. spead2 sent samples of the type `[('im', 'i1'), ('re', 'i1')]`, and the gateway stored them as they came.

## Cause

Fields of one type counted as a last axis, whatever their names.

## Fix

Names that put the imaginary part first contradict the input, so the sender is refused, as for any other wrong descriptor. Names that say nothing, such as NumPy's `f0` and `f1`, are still taken.

## Tests

`test_samples_that_are_described_with_the_imaginary_part_first_are_refused` in `tests/gateway/test_described_items.py`.
