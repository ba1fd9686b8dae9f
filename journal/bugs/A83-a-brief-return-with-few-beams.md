# A83: With one or two beams, a brief return from an outage gives a candidate

## Who found it

The fix of [A71](A71-snr-is-wrong-after-several-stages.md) left it, and a later test showed it on real processes.

## How it showed, and its cause

It breaks P232. Two of eight antennas were out for 610 spectra, but for ten in the middle. With one beam or two, the trigger printed a candidate at trial 0, though the sky had no burst. With eight it printed none.

A brief pulse counted as an excess of power only if most beams saw it, and that rule needed at least three beams.

## Fix

With any number of beams, a hit is no candidate if its sweep is no longer than its width, most beams see a pulse at trial 0 then, and it has under 4 standard deviations more than trial 0.
Flags would not have done, since a source may send the zeros itself.

## Tests

[test_trigger_candidates.py](../../tests/clients/test_trigger_candidates.py)

## Cost

A search of one beam misses a real pulse with next to no sweep. The scores cannot tell the two apart. [The injections](../candidates.md#injections) count such misses.
