# C68: a reader cannot resume, because its output counts as empty

## Status

Open, and not traced.

## How it showed

Seed 121 of the test below ends with "cannot start at token 210: the output has only 0". That scenario adds guests, makes some fail, and removes outputs with their unread part discarded.
The seed met it once the least window had changed, and had met it on one other build before.

## Cause

The refusal comes from `find_start` in `controller/progress/subscriptions.rs`, which goes by the ends and removals that are known. We guess that a removal had cut the output below what the reader had already taken.
The reader should then learn that its output has ended.

## Tests

`the_promises_hold_through_all_of_that_at_once_under_drawn_faults` in `crates/sim/tests/main/names.rs`. Its mark excuses only that seed, with that message. The case should be staged by design.
