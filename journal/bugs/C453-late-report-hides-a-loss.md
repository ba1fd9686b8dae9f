# C453: Input that was lost before its source reported it was never named

## Who found it

An independent test of the input path at 572a65b0.

## How it showed

A source was paused for 4 s just after an acknowledgement, and both holders came back empty. Output stopped for good, and `give-up` said that nothing was missing.

## The cause

Surveys ran only while the view listed suspects. They found nothing that the leader knew of, so the suspects were dropped.

## The fix

[The census](../census.md) always runs.

## Tests

`input_that_is_lost_before_its_source_reports_it_is_found_to_be_missing` in [lost.rs](../../crates/sim/tests/main/lost.rs).

## Cost

The leader gets a tenth more messages than its heartbeats.
