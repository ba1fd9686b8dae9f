# A702: `remove` hands over to a guest with default gains if that has a version for a later position

## Who found it

An independent test of the fixes in 02c8285a, on real processes.

## How it showed, and its cause

Any update of the heir's table lifts the refusal, wherever it lies. Up to that position the new main program has its default contents, and nothing says so.

## Fix

`take_over` refuses if the old table has live contents anywhere between the handover and the heir's first update, and names the position of that update. The model of the manual had the same mistake.
The cost is that a `remove` just after a plain `set` is refused if it lies before that version, which acts only at the horizon.

## Tests

[test_tables_at_takeover.py](../../tests/guests/test_tables_at_takeover.py)
