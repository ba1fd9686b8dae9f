# C462: No gateway could start after a give-up

## Who found it

An independent test of the clients and connectors at 572a65b0.

## How it showed, and its cause

A gateway's two sources report apart, so more of its flags than of its samples were given up. Every new gateway took the longer flags for a stranger's.

## Fix

Frames in which the samples or the flags have been given up are left out of that comparison.

## Tests

[test_after_lost_input.py](../../tests/gateway/test_after_lost_input.py)

## Cost

None.
