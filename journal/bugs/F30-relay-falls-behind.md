# F30: a source whose home is dead falls behind, although its workers could relay

## Status

Open. It breaks P113. Nothing is lost, and outputs stay exact.

## How it showed

Found by an independent tester, with the outside check's scene `relay`. The home is dead, and the source's link carries one and a half times its rate.
After 25 s its acknowledgements were 5.3, 2.1 and 2.7 s late, with the seeds 299522, 299538 and 119209. In three other runs they were 0.5 to 0.7 s late.

The machine was crowded, but that is not the cause. In the first two runs the other source kept up, a sleeper on the same cores never lost 50 ms, and `status` answered within 80 ms.
The lag grew for seconds at a time, fell back, and grew again.

## Cause

Not traced. While the lag grows, it does so about as fast as it would with two copies on the link.
One guess is that relays time out while their requests wait behind blocks, so that the source sends those copies itself after all (`client/source/copies.rs`).

## Tests

`test_a_link_that_carries_one_and_a_quarter_copies_keeps_up` in `tests/ingest/test_relay.py`, and that scene.

## What was tried and failed

No fix was tried.
