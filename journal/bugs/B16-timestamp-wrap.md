# B16: when a 40-bit timestamp wrapped, every later heap was dropped as late

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on the clients.

With flavour 64-40 and an origin just below 2⁴⁰, the stream stopped at the wrap. At 39 MHz that comes every 7.8 hours.

## Cause

The timestamp was taken for the whole number.

## Fix

A timestamp of 32 bits or more stands for the number with those low bits that is nearest to the clock (`Counter::unwrap_near`). After an outage of over half a period, `--longest-gap` says to look further ahead.

## Tests

`test_timestamps_of_40_bits_may_wrap` in `tests/gateway/test_gateways.py`, and `a_timestamp_may_wrap_even_in_an_outage` in `crates/formats/tests/main/spead.rs`.

## Cost

None.

## What was tried and failed

Nothing.

## Attacks

The active gateway was killed just before the wrap. Another was started after it, without `--origin`, and took over in turn. Every sample was stored in its place.
