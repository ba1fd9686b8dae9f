# A88: With no noted time and no usable `start`, a timestamp's wrap is guessed

## Who found it

The fix of [A64](A64-an-unset-array-clock-guesses-a.md) left it, and a later test showed it on real processes. It is at d8f0b98b too.

## How it showed, and its cause

It breaks P101 and P206, in plain use. The program's `start` was unknown, a wrap took 41 s, and the digitisers already ran 6 s before `--origin`. Samples were stored a wrap late: 159,744 positions from 1,789,952 on were wrong, and flagged as real.

With no time to go by, a timestamp was taken to lie up to 15/16 of a wrap beyond the stream's position. So one from over 1/16 of a wrap before the origin was taken for a later one.

## Fix

With no time to go by, a sender is taken only if it begins within 2 s of the stream's position, or if just one wrap lies within `--longest-gap` of that. Otherwise its packets are salvaged, and the gateway names `--origin-time` and `--playback`.
[The journal](../wraps-of-timestamps.md) has the other options.

## Tests

[test_playbacks.py](../../tests/gateway/test_playbacks.py), [wraps.rs](../../crates/gateway/tests/main/wraps.rs)

## Cost

If a wrap is shorter than twice `--longest-gap`, a gateway that starts late needs a true `start` or one of the two flags. Speed was not measured.
