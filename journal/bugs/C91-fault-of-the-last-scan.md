# C91: A late reader of the last scan halted the present one

## Who found it

An independent test of clients' records at 213cd142.

## How it showed, and its cause

Any fault of a submitted stage halted the run, even after that program had been replaced. The next scan's reader then failed at its first lull.

## Fix

Once the input has passed a stage's end, its fault is treated as a guest's: its outputs end, and their input is kept.

## Tests

[test_kept_input.py](../../tests/guests/test_kept_input.py)

## Cost

None is known.
