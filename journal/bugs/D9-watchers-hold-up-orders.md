# D9: `watch.token` could hold up operators' orders

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on security.

With 150 callers polling `/api/tables` on a program of 12,000 stages, an order had no answer in 15 s.

## Cause

Each request made a new client, which built the graph on one of the two threads that also take orders. `/api/program` and waterfalls do heavy work there too.

## Fix

`/api/tables` is served from the monitor that all callers share. Every request with `watch.token` is handled on a thread that takes no orders.

## Tests

`test_watchers_of_the_tables_do_not_hold_up_an_order` in `tests/security/test_http_callers.py`. Floods of the other two paths were not run.

## Cost

One more thread. While the control store hangs, `/api/tables` answers 503 where it used to wait.

## What was tried and failed

Nothing.

## Attacks

Only read. Watchers have seats of their own, so they cannot take all the connections either.
