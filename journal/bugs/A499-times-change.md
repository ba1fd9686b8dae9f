# A499: A schedule's times changed in silence

## Who found it

An independent comparison of 572a65b0 with other tools.

## How it showed

A `start` without quotes lost 901 ns. A scan after a leap second began 1 s early. The year 2611 was taken for 2026.

## The cause

`tomllib` keeps only microseconds, and NumPy's times know no leap seconds and wrap round.

## Fix

Such a value is put in quotes before it is parsed. Scans are placed by the time that has elapsed since `start`. Years beyond 1970 to 2199 are refused, and so are labels that NumPy cannot hold.

## Tests

`test_a_time_is_used_as_it_was_typed_or_refused` in [test_night_files.py](../../tests/night/test_night_files.py).

## Cost

None.
