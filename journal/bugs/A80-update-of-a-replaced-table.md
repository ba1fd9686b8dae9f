# A80: `set` on a replaced program's table succeeded and did nothing

## Who found it

An independent test of live changes at d8f0b98b, by reading the code.

## How it showed, and its cause

After a `replace`, `set gains=...` still named the old program's table. `check_is_live` accepted it until that program had retired, even at a position beyond its end.

## Fix

An update is refused unless some firing will use it. The refusal names the table of the same name that is in use.

## Tests

[test_tables_after_replace.py](../../tests/guests/test_tables_after_replace.py)

## Cost

None is known.
