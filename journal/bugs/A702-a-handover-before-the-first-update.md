# A702: `remove` hands over to a guest with default gains if that has a version for a later position

## Who found it

An independent test of the fixes in 02c8285a, on real processes.

## How it showed, and its cause

Any update of the heir's table lifts the refusal, wherever it lies. Up to that position the new main program has its default contents, and nothing says so.

## Fix

It is open, and none was tried. In `take_over`, count only an update that lies no later than the handover. A plain `set` acts at the horizon, so the refusal must then name a position that will do.

## Tests

[test_guests_tables.py](../../checks/finds/guests/test_guests_tables.py)
