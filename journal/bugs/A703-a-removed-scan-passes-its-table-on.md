# A703: A queued scan that `remove` empties has passed its gains on

## Who found it

An independent test of the fixes in 02c8285a, on real processes.

## How it showed, and its cause

The scan after it inherited them when it was queued, in place of its own contents, which the nodes then dropped. It keeps them unless its new forebear has live ones. A scan that `replace` cancels passes nothing on.

## Fix

That `remove` is refused, unless the next scan's table has been set, or `--drop` names it, which leaves it as it is. The model of the manual has the same rule.
To give the scan its own contents back, the nodes would have to keep them, which [takes room](../forebears.md).
The marked test expected the `remove` to succeed. It now expects the refusal, and checks the gains after each of the three answers to it.

## Tests

[test_tables_at_takeover.py](../../tests/guests/test_tables_at_takeover.py)
