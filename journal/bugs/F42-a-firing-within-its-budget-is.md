# F42: A firing within its budget is stopped

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of earlier leads, at d8f0b98b.

## How it showed, and its cause

### A firing within its budget is stopped (U18)

- **Breaks** P7 and P90, in plain use. A firing of 9.2 million turns faults for passing 16.8 million. 3 of 3, through `Program.run`.
- **Cause,** by F24's page: a triangular loop inside a `while` is charged at its bound.
- **Fix:** charge it exactly, or say in the message how it was counted.
- **Test:** `test_audit_budget.py`.

## Tests

- [test_a_firing_within_its_budget_is_not_stopped](../../checks/finds/audit/test_audit_budget.py)
