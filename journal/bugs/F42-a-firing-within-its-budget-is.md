# F42: A firing within its budget was stopped

## Who found it

An independent test of earlier leads, at d8f0b98b.

## How it showed, and its cause

A firing of 9.2 million turns faulted for passing 16.8 million. A triangular loop inside a `while` was charged at its bound.

## Fix

Inside a loop that pays at run time, a loop of varying length pays for each turn too. No firing is charged more than before.

## Tests

[test_triangular_loop.py](../../tests/programs/test_triangular_loop.py)

## Cost

Such inner loops check the budget with each turn. Speed was not measured.
