# A513: A replacement ignored a small array that Python gave its stage

## Who found it

An independent test of changes to a running program at 572a65b0, on real processes.

## How it showed, and its cause

`Program.stage` writes an array of up to 4,096 numbers into the program's text, where it passed for a default.

## Fix

The program remembers which arguments were arrays, and marks those tables as given. They stay in the text, which may be all that gives a table its length, and from which a replay takes them.

## Tests

- `test_a_replacement_has_the_small_array_that_python_gave_its_stage` in [test_carried_tables.py](../../tests/guests/test_carried_tables.py)

## Cost

To replace a program by itself after a `set` needs `carry` or `drop`, as with a large array.
