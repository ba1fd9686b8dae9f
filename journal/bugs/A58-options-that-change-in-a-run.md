# A58: a gateway takes options that contradict those of the run's other gateways

## Status

Mended for restarts, standbys and a new slice's step. Open for a slice's first gateway: its ids are not compared with other slices', and if the very first lacks `--origin` or `--timestamp-step`, the others only warn.
It needs a slip of the operator's: with the options that the manual asks for, no sample is wrong.

## How it showed

Found by an independent tester, as siblings of [A50](A50-forgotten-origin-or-step.md).
A gateway that was started again with `--antenna-ids 12,70` in place of `70,12`, or `--threads 3,5` in place of `5,3`, stored the two swapped and flagged as real, with no warning.

A new slice with no `--timestamp-step`, beside one with a step of 2, took 1. Its first samples were misplaced and flagged as real, until they were over `--wait` ahead. Only then was its sender named.

The case that A50 left was staged too. A slice with no `--origin` that started before one with `--origin 640` stored its samples 640 positions late, and only the other gateway warned.

## Cause

A slice's note had only its origin and step. Only the origin was compared between slices.

## Fix

The note has a 32-bit digest of the ids of the slice's own antennas, so a new digitiser concerns no other antennas' gateways. Ids that equal their indices are left out, so older notes keep their meaning.
A gateway with another digest is refused, at its start and at a takeover, unless `--replace-ids` names the noted one. A plain switch would have stayed in scripts, and turned the check off for good.

A new slice with no step is refused if another has a step other than 1. A step that was given and differs gets a warning, as an origin does.

## Tests

`tests/gateway/test_changed_options.py`. The test of ids that differ between slices is marked.

## What was tried

Nothing for the rest. Slices may have counters and ids of their own, and a digest cannot tell those from a swap.
