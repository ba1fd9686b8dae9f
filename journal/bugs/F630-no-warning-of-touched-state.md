# F630: Python did not warn of tokens from touched state

## Who found it

An independent test of the clients and connectors at 8602a251.

## How it showed, and its cause

A reader that began beyond the withheld tokens got no warning, since only those gave one.

## Fix

The first token from touched state gives one too.

## Tests

`test_state_goes_on_over_zeros_and_the_reference_gives_the_recording` in [test_lost_input.py](../../tests/storage/test_lost_input.py)

## Cost

None.
