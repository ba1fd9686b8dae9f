# C456: Very many lost stretches stopped the run for good

## Who found it

An independent test of the input path at 572a65b0.

## How it showed

About 14,000 stretches were given up behind a backlog. The record was then full, and no more output could be read.

## The cause

A loss was merged only once the floor had passed its `exposed_until`, which behind a backlog is the backlog's end.

## The fix

The stretches that have been freed are joined, also within a loss that reaches further, and a summary keeps the greatest `exposed_until`. If kept input is in the way, it is freed.

## Tests

`freed_stretches_are_joined_although_their_loss_reaches_further` in [losses.rs](../../crates/protocol/src/model/view/losses.rs).

## Cost

Input that is kept for dumps gives way if the record is full.
