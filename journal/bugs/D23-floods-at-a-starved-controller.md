# D23: floods at the port of a controller that is short of processor time hold up orders and output

## Status

Open. No output was wrong or lost.

## How it showed

Found by [the check of the rights](../rights-check.md).

In [the check of the rights](../rights-check.md), nine clusters and their attackers shared three cores. Orders beside no attacker took 0.7 s at most. Under these shapes an order failed after 15 s:

- `replayed_hellos`, which needs no credentials, once;
- `statuses` with `watch`, after which the check's own call for the status failed, and ended that run;
- `many_readers` with `read`, when output also stopped for 27 s, and `huge_adoptions` with `feed`, when it stopped for 40 s.

With three clusters on those cores, the same shapes held an order up for 1.3 s at most. The second of them was run so with `feed` only.

## Cause

Not traced. By reading, one thread does all of the leader's work, and only the answering of queries is [metered](D15-floods-of-queries.md). Handshakes, decoding and other messages are limited
in how many wait, but not in their share of the time. Each tick also looks for the reader of every subscription among all clients.

## Fix

None. After the check, the queries of a crowd that is cut off were made cheaper to drop, which may cure the second case.

## Tests

`test_a_flood_at_a_starved_controller_holds_up_neither_orders_nor_output` in `tests/large/test_attacks.py` is marked as this bug, and runs only when named. The controller shares one core with ten busy loops.
It was run once, on a busy machine, and failed narrowly: under `many_readers` an order took 2.6 s, against 0.2 s before. Output did not stop in that run.

## Cost

None.

## What was tried and failed

Nothing more was tried, for want of time. The next step would be to shake hands on another thread, and to hand the machine the messages of whichever right has used least time.
