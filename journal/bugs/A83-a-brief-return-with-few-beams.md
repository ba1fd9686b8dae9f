# A83: With one or two beams, a brief return from an outage gives a candidate

## Status

Open. The fix that is suggested below is untried.

## Who found it

The fix of [A71](A71-snr-is-wrong-after-several-stages.md) left it, and a later test showed it on real processes.

## How it showed, and its cause

It breaks P232. Two of eight antennas were out for 610 spectra, but for ten in the middle. With one beam or two, the trigger printed a candidate at trial 0, though the sky had no burst. With eight it printed none.

A brief pulse counts as an excess of power only if most beams see it, and that rule needs at least three beams.

## Fix

Leave out a pulse with no sweep if the input's flags change within it. Without flags, the trigger could leave out every such pulse, but would then miss real ones.

## Tests

- [test_a_brief_return_gives_no_candidate_with_few_beams](../../checks/finds/remainders/test_remainders_bursts.py)
