# A18: a guest that started between two tokens took a table's new version one token late

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on computed values and their handover.

Host and guest applied the same gain to a stream with a token every 1,000 positions. Both tables were set at 200,000. The guest changed at 201,000.

## Cause

A guest's firing zero was put at the guest's start, although its first token is the next one after that. A guest of such a guest chose its own first token by the same mistake.

## Fix

Each stage has an origin, which is the turn of its firing zero and may lie between two positions (`Turn`). A tap has the turn of its first token, and any other stage that of the earliest tap that it depends on.
Versions, the position of a fault, and the first token of a later guest all count from there.

## Tests

`a_guest_takes_a_version_at_the_same_token_as_its_host_wherever_it_starts` in `crates/stages/tests/main/amendments.rs` failed without the fix. It has chains of four guests, and fractional rates.
On real processes: `tests/guests/test_guest_tables.py`.

## Cost

A guest that starts between two tokens now has other bits next to an update. A guest of such a guest may begin one token sooner.

## What was tried and failed

Nothing.

## Attacks

96 fresh seeds that mix random guests, table updates and drawn faults. It held. They check the cluster against the reference, which counts turns in the same way, so only the tests above judge the rule itself.
