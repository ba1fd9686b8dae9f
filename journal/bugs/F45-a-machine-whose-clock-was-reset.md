# F45: A machine whose clock was reset cannot use its credentials

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of the guards, at d8f0b98b.

## How it showed, and its cause

### P45; a clock that was reset

- A client whose clock says 1970 is refused, and is told to use files of one `retune init`. Nodes use the same check.
- `Authority` (net/src/credentials.rs) keeps rcgen's start of 1975, and rustls checks it. Give rustls a fixed time.
- `test_guards_clocks.py`
- 3 of 3

## Tests

- [test_a_machine_whose_clock_was_reset_can_use_its_credentials](../../checks/finds/guards/test_guards_clocks.py)
