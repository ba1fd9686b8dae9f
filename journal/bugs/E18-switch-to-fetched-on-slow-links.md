# E18: With rare frames, a switch to `fetched` on slow links stalled for seconds

## Who found it

A run of the whole suite at 1d295ddb. An independent test of earlier leads traced it at d8f0b98b.

## How it showed, and its cause

With a frame every 2 s, a rehearsal that timed out passed the plan on two or three frames. With one every 5 s, the lull was taken for rest, and the plan was committed with no look at the links. Output stalled for 2.1 to 2.8 s.

## Fix

A plan that is neither proven nor flawed goes through [one gate](../switch-gate.md), which compares its bytes with the measured links.

## Tests

[test_slow_links.py](../../tests/switches/test_slow_links.py)

## Cost

More plans are refused, and links are probed. See the gate's page.
