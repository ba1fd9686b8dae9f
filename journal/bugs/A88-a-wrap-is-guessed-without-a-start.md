# A88: With no noted time and no usable `start`, a timestamp's wrap is guessed

## Status

Open. The fix that is suggested below is untried.

## Who found it

The fix of [A64](A64-an-unset-array-clock-guesses-a.md) left it, and a later test showed it on real processes. It is at d8f0b98b too.

## How it showed, and its cause

It breaks P101 and P206, in plain use. The program's `start` was unknown, a wrap took 41 s, and the digitisers already ran 6 s before `--origin`. Samples were stored a wrap late: 159,744 positions from 1,789,952 on were wrong, and flagged as real.

With no time to go by, a timestamp is taken to lie up to 15/16 of a wrap beyond the stream's position. So one from over 1/16 of a wrap before the origin is taken for a later one.

## Fix

With no time to go by, salvage packets whose wrap is in doubt, and name the cure. Or require `start` where a wrap is short beside `--longest-gap`.

## Tests

- [test_an_origin_that_lies_ahead_is_not_taken_for_a_past_one_without_a_start](../../checks/finds/remainders/test_remainders_wraps.py)
