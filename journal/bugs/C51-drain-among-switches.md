# C51: `drain` did not return while switches went on beside a reader of state that trailed

## Status

Fixed.

## How it showed

Found by an independent tester who checked a record of requests against every promise.

One reader trailed by 6 s, and a switch came every 2 s. The node stayed `draining`, with no block and no work, until the switches ceased. That is against P48 and P57. Nothing was lost.

## Cause

A drain waited until only one plan was in force, since an older one may give the node work. Each plan stays until the last reader has passed the next cut, so there were always several.

## Fix

A drain waits only for the old plans that were proposed before it began, or that name the node (`controller/membership.rs`).

## Tests

`test_a_drain_returns_while_switches_go_on_beside_a_reader_of_state_that_trails` (`tests/control/test_drained.py`), which failed without the fix.

## Cost

None.

## What was tried and failed

Nothing.

## Attacks

By an independent tester, on real processes.
With the script that first showed the bug, the drain returned in under 3 s, twice. In twelve runs with state, a reader that trailed and switches among up to five layouts, all 24 drains returned within 5 s.
Each drained node was wiped at once, the second together with one more, and both readers' output was exact. The new test also passed twice on one core beside eight busy loops.
