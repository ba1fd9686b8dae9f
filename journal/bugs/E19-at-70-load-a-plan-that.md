# E19: At 70% load, a plan that the links could not carry took over, and stayed

## Who found it

An independent test of earlier leads, at d8f0b98b.

## How it showed, and its cause

One unforced switch stalled output for 2.8 to 5.1 s, and the delay went on growing. Any lag counted as harmless if the shadow was crowded out of the cores.

## Fix

Such a rehearsal now proves nothing, and the plan goes through [the gate](../switch-gate.md).

## Tests

[test_slow_links.py](../../tests/switches/test_slow_links.py)

## Cost

Links are probed, which needs cluster version 30. Before that, a path that is slow only between nodes is not seen.
