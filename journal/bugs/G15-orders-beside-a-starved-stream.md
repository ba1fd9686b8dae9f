# G15: on starved cores, while input flows, a `drain` or a switch can take over 25 s

## Status

Open. It is what [G12](G12-orders-on-starved-cores.md) left. Output flows meanwhile, and is right.

## How it showed

In the scene `rolling` of [the outside check](../promise-check.md#after-the-last-fixes), seed 7196233, in two runs of two beside six others on eight cores, and in one of one with the whole cluster on one core. On two cores it passed.
In the record that was read, the drain's plan stayed proposed for all 25 s while input and output kept their rate. In a `storm` on two cores, an order had not returned 30 s after the faults had ended.

## Cause

Not traced. The preparer still takes the lowest priority beside workers that get their cores, and may then starve, but that is inferred.
These runs were on bdfc15a, before the last change to that rule.

## Fix

None.

## Tests

`test_privileged_a_drain_returns_on_a_starved_core` in `tests/regressions/outside/test_starved_loop.py` is marked as open.

## Cost

None.

## What was tried and failed

Nothing. It was found after the last fixes.
