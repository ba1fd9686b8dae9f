# D16: requests that wait kept the controller busy, and had no limit in bytes

## Status

Fixed.

## How it showed

Found by [the check of the rights](../rights-check.md).

A caller with `feed` opened 1,500 sources, and left 8,000 marks that claimed more than the nodes had. An operator's order took 7 s.
By reading, 8,192 adoptions of up to 2 MiB each could wait too.

## Cause

Each waiting request is tried with every tick, and each try added up the size of all sources. The quota counted requests and not their size.

## Fix

A mark or an adoption is checked against the view's budget only as it acts. The waiting requests of a right may take 32 MiB, and a caller whose request finds no room is cut off, and asks again.

## Tests

`a_mark_that_waits_costs_no_more_beside_many_sources` and `large_requests_that_wait_take_a_bounded_memory` in `controller/tests.rs`.
Each test was seen to fail with its part of the fix switched off.

## Cost

An adoption that does not fit the view is refused after its census, and no longer before. Floods of openings and of huge adoptions still held an order up for half a second, and for 10 to 15 s on a machine that was overloaded many times over.

## What was tried and failed

Nothing.

## Attacks

Only read, by a second reader. Both checks of size still come before any edit of the view. The 8,192 waiting requests that `feed` may have take half of its 32 MiB, unless they carry notes or strays.
