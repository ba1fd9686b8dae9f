# D28: Watchers can take all of the dashboard's waterfalls

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of the guards, at d8f0b98b.

## How it showed, and its cause

### P97; eight watchers

- Eight waterfalls with `watch.token` make an operator's get 429. P201 has the limit, but no right should use another's share.
- `Seat::take` (web/src/viewing.rs) has one pool. Keep some seats for `control`.
- `test_guards_http.py`
- 3 of 3

## Tests

- [test_watchers_leave_an_operator_a_waterfall](../../checks/finds/guards/test_guards_http.py)
