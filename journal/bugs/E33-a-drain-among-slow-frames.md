# E33: A drain among slow frames sometimes stalls for seconds

## Who found it

An existing test, after sources began to [send unasked](../sending-unasked.md) and switches to be [guarded](../guard.md).

## How it shows

Three nodes share a frame that takes one core 7.5 s, and one is drained. Two runs stalled, for 2.25 and 2.29 s. Three others had stalls under 0.2 s.

## The cause

It has not been traced, and no fix was tried. Both runs that stalled had other timed tests beside them.

## Tests

`test_a_drain_does_not_stall` in [test_drain_stalls.py](../../tests/switches/test_drain_stalls.py)
