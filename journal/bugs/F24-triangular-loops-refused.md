# F24: `check` refused a written stage for a loop budget that it did not exceed

## Status

Fixed. The case under "Cost" was fixed later, as [F42](F42-a-firing-within-its-budget-is.md).

## How it showed

An independent tester ran `retune check programs/correlator.toml -D antennas=512`, which said "this loop takes a firing past
16777216 turns". A firing has 8,536,832 turns.

## Cause

A loop of varying length whose bound is at most 4,096 is counted at that bound, so that it need not pay for its turns at run
time. For `range(a + 1)` that doubles the count. The checker then refused the bound, 17,039,872, as if it were the count.

## Fix

If a count passes the budget after any such assumption, the stage is checked again with none. Those loops then pay at run
time, so only loops of known length can get a stage refused. A stage that was accepted before compiles to the same code.

## Tests

`tests/programs/test_loop_budget.py`. It also shows that loops which do exceed the budget are still refused or stopped.

## Cost

Such a stage is checked twice. A triangular loop inside a `while` loop is still charged at its bound on each turn of the
`while`, unless the stage needed the second check. So that firing can be stopped before its true count reaches the budget,
and needs `@stage(budget=...)`. Charging it exactly would change the code of programs that run today.

## What was tried and failed

Nothing.

## Attacks

None beyond the tests.
