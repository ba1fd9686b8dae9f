# E14: output stalled as a switch was called off

## Status

Fixed. It was a gap in the fix of [E7](E7-slow-links.md), and was in no release.

## How it showed

On quiet cores, a switch onto slow links was called off after 10 s, and output then stood for 1.7 to 2 s.

## Cause

The old plan stayed only for readers that were trying the *newest* plan. Once the way back was committed, that was another one. After a trial of over 9 s the old plan's time
had run out too, so it left at once. But the failed plan is in charge up to the new cut, and its next output came as late as ever.

## Fix

The old plan also stays for a reader that is still trying the plan which was called off (`controller/trial.rs`).

## Tests

`test_a_switch_onto_links_that_were_never_used_does_not_stall` in `tests/regressions/switches/test_slow_links.py`, unchanged. It failed in 7 of 8 runs without the fix.
With it, ten runs of ten passed, with a worst stall of 0.27 s.

## Cost

The old plan leaves about a second later.

## What was tried and failed

Nothing else.

## Attacks

By reading, the old plan stays for at most 20 s after the last switch. But a stuck reader could have held up a following `--stop-the-world` for that long. That is mended, with no test.
