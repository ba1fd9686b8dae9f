# F68: A source that is far ahead of the others blunts the dealer

## Status

Open. It costs only time. A source with only the right to feed can cause it, as it can stop the stream by withholding its slice.

## Who found it

It was reasoned while [the dealer was rewritten](../measured-queues.md), and staged in a unit test. The old dealer followed the foremost source in the same way.

## How it showed

One source was ten seconds ahead when three links of twelve slowed down. They went on getting equal shares, and delay passed 2 s.

## Cause

A source waits for its frames' deals, so the dealer must follow the foremost. It cannot tell one that is early from the only one that is on time.
If a source skips frames, the dealer takes it that they went by the ring, and leaves them there.

## Fix

Trust changes more slowly when the loop time is long, so the shares that were learned are kept. That does not help when links change.
The cure would be to follow the frames of which a worker has a quarter, and to let a source that is ahead of those go by the ring. Only its own blocks would then be moved.

## Tests

`links_that_weaken_are_relieved_although_a_source_runs_far_ahead` in [tests.rs](../../crates/protocol/src/controller/ingest/dealer/tests.rs).
