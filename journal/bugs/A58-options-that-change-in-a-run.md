# A58: a gateway takes options that contradict those of the run's other gateways

## Status

Open. It needs a slip of the operator's: with the options that the manual asks for, no sample is wrong.

## How it showed

Found by an independent tester, as siblings of [A50](A50-forgotten-origin-or-step.md).
A gateway that was started again with `--antenna-ids 12,70` in place of `70,12`, or `--threads 3,5` in place of `5,3`, stored the two swapped and flagged as real, with no warning.

A new slice with no `--timestamp-step`, beside one with a step of 2, took 1. Its first samples were misplaced and flagged as real, until they were over `--wait` ahead. Only then was its sender named.

The case that A50 left was staged too. A slice with no `--origin` that started before one with `--origin 640` stored its samples 640 positions late, and only the other gateway warned.

## Cause

A slice's note has only its origin and step. Only the origin is compared between slices.

## Tests

The two in `tests/gateway/test_changed_options.py` are marked.

## What was tried

Nothing. The note could hold a digest of the ids. But an array that swaps a digitiser in a run then needs a way to say so.
