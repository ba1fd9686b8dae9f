# A497: Interference gave bursts if a scan left beams unused

## Who found it

An independent test of a night of observing at 572a65b0.

## How it showed

With one of four beams in use, three undispersed sparks gave three candidates.

## The cause

Unused beams had weights of 0, and the trigger counted them as beams that saw nothing.

## Fix

The spare beams repeat those in use, each equally often. See [the design](../a-true-night.md#spare-beams).

## Tests

`test_interference_reaches_most_beams_and_the_sky_few_however_many_are_in_use` in [test_night_files.py](../../tests/night/test_night_files.py).

## Cost

A search works on the copies too.
