# C71: a source beyond the end of its input could wait for ever to close

## Status

Fixed. Outputs stayed exact, and nothing was lost.

## How it showed

Seed 6 of `a_new_leader_does_not_wait_for_a_source_that_was_refused_beyond_the_end` made no progress, once [rehearsals](../rehearsal.md) had moved the time of its switch.

## Cause

Another source had ended the input early. This one reached the limit, so it gave up its caller's mark, and told the leader that it had got as far as the end.
It was to fail once that was committed, but only while it was still at the limit. Another input raised the limit, the source sent the rest, and it then neither closed nor failed.

## Fix

A source that has begun to part fails as soon as its parting mark is committed (`client/source/mark.rs`).

## Tests

That seed showed it. The case is not staged by design.
