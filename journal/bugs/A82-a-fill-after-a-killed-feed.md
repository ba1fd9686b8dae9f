# A82: A fill after a killed `feed` flags acknowledged samples as missing

## Status

Open. The fix that is suggested below is untried.

## Who found it

The fix of [B60](B60-a-close-or-a-kill-leaves.md) left it, and a later test showed it on real processes.

## How it showed, and its cause

It breaks P80: the flags do not say which samples are real. A feed of a VDIF file was killed once its samples were acknowledged, and `retune fill x arrived` followed.
All 203 stretches kept their samples, and all 203 flags were 0, in 7 runs of 7. The nodes answered 50 ms late, which lengthens the time for which flags trail samples.

Only the file has a feed's flags, so the fill writes zeros from the last acknowledged flag on. It completes a killed gateway's flags first, and those were right in 19 runs of 19.

## Fix

Have a feed's flags acknowledged before their samples, and keep a fill from leaving a 1 over its zeros. Or refuse the fill until the feed is repeated, as a bare close does. That would also hold up `fill_after`.

## Tests

- [test_a_feed_that_is_killed_and_filled_keeps_the_flags_of_its_samples](../../checks/finds/remainders/test_remainders_flags.py)
