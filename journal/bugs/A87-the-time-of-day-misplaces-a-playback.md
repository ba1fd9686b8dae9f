# A87: The time of day puts a playback a wrap from its place

## Status

Open. The fix that is suggested below is untried.

## Who found it

An independent test of the fix of [A64](A64-an-unset-array-clock-guesses-a.md), which caused it. The tests pass at d8f0b98b.

## How it showed, and its cause

It breaks P101 and P206. It takes senders that are over half a wrap from where the time of day puts them, although their timestamps and `--origin` are right.

- A recording whose `start` was 30 s old was played from sample 0, with a wrap of 41 s. It was stored from position 2,097,152 on, and flagged as real. That happens for an age between half a wrap and `--longest-gap`.
- A playback paused for 11 s, with a wrap of 20 s, while the gateway and the controller were restarted. The rest was stored a wrap late, and flagged as real.
- With a `start` an hour ahead, nothing was stored. The packets counted as `late`, and were salvaged.

While the array clock is unset, the noted time or `start` chooses the wrap, even against a timestamp that goes on exactly where the stream stands. Only a `start` that is too old is ignored.

## Fix

Where the time of day and the stream's position choose different wraps, the packets alone cannot tell which is right. Salvage them and say so, or let an option state that the senders do not follow the time of day.
Ignore a `start` that lies over `--longest-gap` ahead.

Neither is safe as a default. To salvage whenever the two differ would refuse live digitisers after a long outage, whose samples A64's tests require to be stored.
To ignore a distant `start` would misplace the samples of digitisers that run before their origin. That leaves the option.

## Tests

- [test_a_recent_recording_is_played_into_its_place](../../checks/finds/remainders/test_remainders_wraps.py)
- [test_a_playback_goes_on_in_its_place_after_a_pause_of_over_half_a_wrap](../../checks/finds/remainders/test_remainders_wraps.py)
- [test_a_start_in_the_future_keeps_no_samples_out](../../checks/finds/remainders/test_remainders_wraps.py)
