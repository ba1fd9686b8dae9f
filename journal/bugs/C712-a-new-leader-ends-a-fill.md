# C712: A new leader ends an operator's fill, and output stops

## Who found it

An independent test of the input path at 09c47c97, on real processes.

## How it showed, and its cause

Three suppliers ran with no `fill_after`, and one digitiser was out. The operator filled its slice, and then the controller was restarted. Since the fix of [B620](B620-a-filled-slice-stays-zeros.md), a supplier that woke after the last try gets a filled slice. To a new leader every supplier has just woken, so one with no samples got it, and nothing filled it again.

## Fix

It is open, and none was tried. With no `fill_after`, do not count a supplier's first report to a new leader as waking. Better, have the report carry the supplier's age.

## Tests

[test_input_operators_fill.py](../../checks/finds/input/test_input_operators_fill.py)
