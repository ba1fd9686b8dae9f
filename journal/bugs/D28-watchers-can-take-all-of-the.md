# D28: Watchers can take all of the dashboard's waterfalls

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of the guards, at d8f0b98b.

## How it showed, and its cause

Watchers can take all of the dashboard's waterfalls.

## Tests

- [test_watchers_leave_an_operator_a_waterfall](../../checks/finds/guards/test_guards_http.py)
