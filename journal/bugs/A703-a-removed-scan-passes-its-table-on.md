# A703: A queued scan that `remove` empties has passed its gains on

## Who found it

An independent test of the fixes in 02c8285a, on real processes.

## How it showed, and its cause

The scan after it inherited them when it was queued, in place of its own contents, which the nodes then dropped. It keeps them unless its new forebear has live ones. A scan that `replace` cancels passes nothing on.

## Fix

It is open, and none was tried. Refuse that `remove` unless it has `--drop`, or keep the heir's own contents on the nodes. [The design](../forebears.md) chose neither, for the room that the second takes.

## Tests

[test_guests_tables.py](../../checks/finds/guests/test_guests_tables.py)
