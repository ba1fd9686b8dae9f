# B625: `trigger --dump` could not save a burst between two tokens of a slow input

## Who found it

An independent test of the clients and connectors at 8602a251.

## How it showed, and its cause

That input's dump failed at each try, and the trigger exited with 1. With a faster input, the file lacked the token for the sweep's end.

Both ends of the sweep were rounded down to tokens.

## Fix

The trigger asks for every token that stands for any of the samples, up to the input's end. `retune dump` still rounds both ends down, so that dumps which follow each other do not overlap.

## Tests

[test_trigger_of_two_inputs.py](../../tests/clients/test_trigger_of_two_inputs.py)

## Cost

A slow input's file may have one more token.
