# F45: A machine whose clock was reset cannot use its credentials

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of the guards, at d8f0b98b.

## How it showed, and its cause

A machine whose clock was reset cannot use its credentials.

## Tests

- [test_a_machine_whose_clock_was_reset_can_use_its_credentials](../../checks/finds/guards/test_guards_clocks.py)
