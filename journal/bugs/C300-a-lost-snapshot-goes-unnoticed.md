# C300: A lost snapshot could go unnoticed, and the run then stopped without saying why

## Who found it

The scripted test of C263, in one seed of eight.

## How it showed

Both savers of the snapshot came back empty. Their lost input was given up, but the snapshot was not, and `status` listed nothing as missing. Output waited for that snapshot for ever.

## The cause, and the fix

A survey called the snapshot missing only once every node had reported under the newest roster, and otherwise counted as clear. One such survey ended the search. A survey is now clear only if some node says that it has the snapshot.

## Tests

`the_reference_follows_a_run_whose_state_begins_again_after_a_guest_was_removed` in [lost.rs](../../crates/sim/tests/main/lost.rs) met it. No test stages the race itself.
