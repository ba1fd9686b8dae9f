# A79: A history replayed a replacement with the first program's tables

## Who found it

An independent test of live changes at d8f0b98b, by reading the code.

## How it showed, and its cause

`--history` passed over all guests' tables. A replacement whose tables had the same names got the first program's versions, and none of its own updates.

## Fix

A history lists its guests, and `--guest NAME` replays one with its own versions and the run's clock. Without that flag, a program that matches a guest and not the submitted one is refused. One that matches both gets a note.

## Tests

[test_tables_after_replace.py](../../tests/guests/test_tables_after_replace.py)

## Cost

Release d8f0b98b cannot read a new history that lists guests. A history that it saved lists none, so a replay of that is not checked.
