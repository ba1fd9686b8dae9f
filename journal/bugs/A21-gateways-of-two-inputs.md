# A21: gateways of different inputs pooled each other's samples

## Status

Fixed. It came with the fix of [B22](B22-gateways-pool-samples.md), and was in no release.

## How it showed

Found by an attack on the fix of [B22](B22-gateways-pool-samples.md).

A program had two inputs of eight antennas, each with its gateway and one dead antenna. The standby of one input supplied the dead antenna of the other: all 102,400 samples that were looked at were wrong.
And with `fill_after`, an input whose gateway was dead was not filled in 60 s, because the other input's standby held samples.

## Cause

The controller told slices apart by their range alone.

## Fix

A notice names the two inputs of its gateway. It goes only to gateways of those, and keeps only their sources from counting as absent (`controller/probes.rs`).

## Tests

Both of `tests/gateway/test_gateway_inputs.py` failed before.

## Cost

Protocol: a notice has one more field.

## What was tried and failed

Nothing.
