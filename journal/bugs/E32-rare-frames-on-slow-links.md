# E32: A switch between rare frames on slow links stalls for seconds

## Who found it

An existing test, after sources began to [send unasked](../sending-unasked.md) and switches to be [guarded](../guard.md).

## How it shows

Eight nodes get a frame every 5 s, over links that take 1.4 s for one. A switch to `fetched` is made, and output stalls for 2.4 to 2.7 s. That happened in seven runs of eight.

## The cause

A reader let the plan pass after 6 s without help, which here is two frames. Those were on time by luck, as their nodes held them. The guard had then gone when the first fetched frame came.

[No timer ends the guard now](../needed-help.md). In one run of each case the plan was undone after `switch` had answered, and the stalls were 0.09 and 0.13 s. That is too few runs to take the mark off.

## Tests

`test_a_switch_between_rare_frames_does_not_stall` in [test_slow_links.py](../../tests/switches/test_slow_links.py). Its mark excuses only a stall of under 3 s.
