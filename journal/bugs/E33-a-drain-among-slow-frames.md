# E33: A drain among slow frames sometimes stalls for seconds

## Who found it

An existing test, after sources began to [send unasked](../sending-unasked.md) and switches to be [guarded](../guard.md).

## How it shows

Three nodes share a frame that takes one core 7.5 s, and one is drained. Two runs stalled, for 2.25 and 2.29 s. Three others had stalls under 0.2 s.

## The cause

In a simulation of that case, the drain ended 0.2 s after the commit, long before the cut. It waited for old plans only while the stream moved, and rates over 2 s are zero between such frames.
The node then left, and the old plan could guard nothing. A drain now waits between frames too, and the verdict waits for an output that needed no help.

The test needs six quiet cores, and has not been run on such since.

## Tests

`test_a_drain_does_not_stall` in [test_drain_stalls.py](../../tests/switches/test_drain_stalls.py). Its mark excuses only a stall of under 3 s.
