# A79: A history replayed a replacement with the first program's tables

## Who found it

An independent test of live changes at d8f0b98b, by reading the code.

## How it showed, and its cause

`--history` passed over all guests' tables. A replacement whose tables had the same names got the first program's versions, and none of its own updates.

## Fix

A history lists its guests, and `--guest NAME` replays one with its own versions and the run's clock. Without that flag, a program that matches a guest and not the submitted one is refused. Any other that could be a guest's gets a note.

The first fix compared only the text of settings, so an independent test got wrong bits from another spelling of a path, and from a table that Python gave. Tables are now compared by their contents.

## Tests

[test_tables_after_replace.py](../../tests/guests/test_tables_after_replace.py)

## Cost

A history that d8f0b98b saved lists no guests, so a replay of that is not checked.
