# A87: The time of day puts a playback a wrap from its place

## Who found it

An independent test of the fix of [A64](A64-an-unset-array-clock-guesses-a.md), which caused it. The tests pass at d8f0b98b.

## How it showed, and its cause

It breaks P101 and P206. It takes senders that are over half a wrap from where the time of day puts them, although their timestamps and `--origin` are right.

- A recording whose `start` was 30 s old was played from sample 0, with a wrap of 41 s. It was stored from position 2,097,152 on, and flagged as real. That happens for an age between half a wrap and `--longest-gap`.
- A playback paused for 11 s, with a wrap of 20 s, while the gateway and the controller were restarted. The rest was stored a wrap late, and flagged as real.
- With a `start` an hour ahead, nothing was stored. The packets counted as `late`, and were salvaged.

While the array clock was unset, the noted time or `start` chose the wrap, even against a timestamp that went on exactly where the stream stood. A set clock that ran on through a pause did the same.

## Fix

Where the time and the stream's position choose different wraps, a sender's first timestamp must match one of them to within 2 s. Otherwise its packets are salvaged, and the gateway names `--origin-time` and `--playback`, which settle it.
[The journal](../wraps-of-timestamps.md) has the other options.

## Tests

[test_playbacks.py](../../tests/gateway/test_playbacks.py), [wraps.rs](../../crates/gateway/tests/main/wraps.rs)

## Cost

After an outage of over half a wrap, live senders are refused if the time is over 2 s off, or if their first heap happens to look like the stream's very next. Speed was not measured.
