# F9: a cluster refused a sound program with over about 720 tables

## Status

Fixed, in that a cluster takes about 1,000 tables and docs/programs.md says so. `check` and `run` take more, since they need no control store.

## How it showed

Found by the review of a789985, in its part on large programs.

`reference` ran a chain of 1,000 `gain` stages, and `submit` said "the size in bytes of the list of tables is 91000, and may be at most 65536". No document named a limit.

## Cause

Each version of a table has an entry in the view, and the whole view must fit into one request to etcd. A submission could fill only half of the room for entries.

## Fix

It may fill three quarters. The limit is in the documents, and the refusal gives it as a number of tables.
It cannot be lifted altogether: the hashes alone of 16,384 tables are a third of what etcd takes.

## Tests

`tests/tables/test_many_tables.py`. The case of 1,000 failed before.

## Cost

A program at the limit can have about 300 later versions in force at once. A further `set` is refused until output has passed one.

## What was tried and failed

Nothing.

## Attacks

Both tests of the limit were seen to fail on a build from before the fix. Nothing else was staged.
