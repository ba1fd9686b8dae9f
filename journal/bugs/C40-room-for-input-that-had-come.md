# C40: ingress stopped short of its limit, and status did not say why

## Status

Fixed. It came with the fix of [C30](C30-lagging-source-on-full-disks.md), and was in no release.

## How it showed

With state, nobody reading, and three disks of 48 MiB, ingress stopped at frame 22 of the 24 that its limit allowed, with the disks two thirds full. Status said only that nothing had been acknowledged.

## Cause

A node kept room for its share of the input near the floor, less what it held of that. But what lay on other nodes, and what packing had saved, was never going to come.

## Fix

Room is kept only for the near frames that are not yet acknowledged (`node/headroom.rs`).

## Tests

`a_long_stream_stays_within_the_allowances` in `crates/cli` failed five times of five without the fix. It is unchanged.

## Cost

None.

## What was tried and failed

Nothing else.
