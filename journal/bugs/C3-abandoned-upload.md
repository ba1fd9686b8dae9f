# C3: one abandoned upload of a table made a later `set` stop output

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on the control plane.

`add` of a guest with a table of 32 MiB was refused. A later `set` of a small table succeeded, and output stopped just after its position.

## Cause

The staged version stayed in the view. Nodes asked only for the first four missing chunks in the view's order, which were the abandoned ones that nobody had.

## Fix

Nodes fetch the versions that have a position first, and staged ones in turns, the newest first. The controller drops the staged tables of a guest that it refuses, and any that no request has named for 30 s.

## Tests

`tables_that_are_never_uploaded_do_not_hold_up_later_updates` in `crates/sim/tests/main/names.rs` hung on one seed of eight without the fix.
On real processes: `tests/tables/test_abandoned_tables.py`.

## Cost

A client that is held up for over 30 s between staging a table and asking for its position is refused, and must try again.

## What was tried and failed

Nothing.

## Attacks

The simulator's test once failed with output 2.14 s late, against its limit of 2 s. Abandoned tables are not the cause of such delays.
Over 400 seeds the worst delay was 2.5 s with them and 2.8 s without, and about one seed in eight went over a second either way.
In the trace of a seed that was 2.3 s late without them, acknowledged input stood still for 0.7 s, and then one commit took 1.2 s.
The simulator draws such delays itself unless a scenario is calm, and output must wait for a committed horizon.

So the test was wrong. It now runs twice as many seeds calmly, with a limit of 1 s, and again as before with a limit of 5 s, and of 2 s for all but two seeds.
The worst of 200 calm seeds was 0.88 s. With the chunks in their old order, 13 of the 16 calm seeds were over the limit, by up to 23 s.

That was checked once more, on 24 rough seeds. The worst delay was 1.7 s with abandoned tables, 2.3 s without, and 1.6 s with no updates at all and a lead of 10 s.
The same seeds were slow each way, so the cause is the simulator's slow messages. The first eight seeds, which were the original test, are held to 2 s again.
