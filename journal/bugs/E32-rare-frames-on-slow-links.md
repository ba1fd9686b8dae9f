# E32: A switch between rare frames on slow links stalls for seconds

## Who found it

An existing test, after sources began to [send unasked](../sending-unasked.md) and switches to be [guarded](../guard.md).

## How it shows

Eight nodes get a frame every 5 s, over links that take 1.4 s for one. A switch to `fetched` is made, and output stalls for 2.4 to 2.7 s. That happened in seven runs of eight.

## The cause

It has not been traced, and no fix was tried. The gate that the guard replaced used to refuse such a switch. The delay rises from 1.6 to 4.1 s in one step, so the guard does not bridge it.

## Tests

`test_a_switch_between_rare_frames_does_not_stall` in [test_slow_links.py](../../tests/switches/test_slow_links.py)
