# D15: a flood of queries stopped the controller, and with it output

## Status

Fixed.

## How it showed

Found by [the check of the rights](../rights-check.md).

A caller with `read` left 1,000 best-effort subscriptions, and asked for the status on some hundreds of connections. Output stopped for 20 s, and an operator's order failed after 15 s.

## Cause

A query of a few bytes can take milliseconds. Each connection could have 128 waiting, no right's quota counted them, and all that were due were answered in one turn.

## Fix

Clients' queries wait in a queue for each right (`controller/queries.rs`), and are answered one at a time as the shell polls. The time from one to the next, which includes encoding the reply, is charged to a token bucket.
Each right but a member's gets a fifth of the leader's time, and 32 MiB for its queue.

## Tests

`a_flood_of_queries_is_answered_in_short_turns_and_holds_up_no_other_right` in `controller/tests.rs`. Under the same attack, `many_readers`, the longest gap was then 0.3 s and the slowest order took 1.3 s.
Each test was seen to fail with its part of the fix switched off.

## Cost

The probes of gateways with `feed` share that fifth, and so do all honest queries with a hostile one of their right. Members, and so clusters without credentials, have no limit.

## What was tried and failed

At first the queries of each lost connection were dropped in a pass of their own. On a starved machine, orders then took up to 10 s while a crowd was cut off. They are now dropped together.

## Attacks

Only read, by a second reader. An answer is still made after its commit, and later than before, so it is no staler ([A9](A9-deposed-leader.md)). A query is dropped only with its link, whose caller asks again.
The charge is by the clock: a controller that is descheduled in mid-answer makes that right's queries, and so gateways' probes, wait up to 0.9 s more.
