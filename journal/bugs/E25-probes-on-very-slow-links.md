# E25: On very slow links, probes still hold up a frame

## Status

Fixed, by deleting the probes: see [the guard](../guard.md). Its test has lost its mark.

## Who found it

An independent test of the operator's tools at 95b1462e.

## How it showed, and its cause

This is the case that [E23](E23-probes-held-up-a-frame.md) left untried. Eight nodes had links of 0.2 MB/s, which take 7.2 s over a frame. A forced switch to `fetched` was refused after 10 s.
It stalled output for 0.75 to 0.79 s in four runs of four, and there was no stall without it. That breaks P4 and P141. Every output was exact. d8f0b98b has no probes, and made the switch with a stall of at most 0.15 s.

`MAX_SPACING` in `node/link_probe.rs` is 1 s, so such a frame meets several bursts of padding.

## Tests

[test_switches_slow_links.py](../../checks/finds/switches/test_switches_slow_links.py)
