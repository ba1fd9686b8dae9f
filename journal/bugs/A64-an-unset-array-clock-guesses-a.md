# A64: An unset array clock guesses a timestamp's wrap, and all samples are stored a wrap off, as real

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of the gateway, at d8f0b98b.

## How it showed, and its cause

### An unset array clock guesses the wrap of a timestamp

- **Kind:** wrong answer. It breaks P206 and P101. The program states its true `sample_rate` and `start`, so K69 does not cover it.
- **It takes:** (a) plain use, or (b) an outage of the gateways and the leader together.
- **(a)** The digitisers run already, and `--origin` lies over a sixteenth of a wrap ahead. Their packets are taken for ones of the next wrap.
  The stream gets nearly a wrap of zeros. Then every sample is stored one wrap late, and is flagged as real.
  By calculation, a sixteenth is 7 s for `u32` at 39 MHz. For 40 bits at 1,712 MHz the bound is 42 s.
- **(b)** The gateway is down for over a wrap, and the controller restarts meanwhile, as in a power cut. Every later sample is stored one wrap early, as real.
  A wrap is 110 s for `u32` at 39 MHz. With no restart of the controller, the wraps are counted rightly.
- The tests use flavour 64-40, with a large `--timestamp-step` to shorten the wrap. (a) also showed once with a wrap of 655 s and an origin 60 s ahead. **Repeats:** (a) 4 of 4, (b) 4 of 4.
- **Cause:** `Clock::expectation` (gateway/src/clock.rs) gives the ingested position while the clock is unset. `Timestamp::unwrap_near` (gateway/src/piece.rs)
  then takes any count up to 15/16 of a wrap ahead. All antennas vote for that guess, which sets the clock. A new leader has the clock only from gateways that run.
- **Fix:** choose the wrap by `start` and the time of day, or by a stored pair of position and time. If neither settles it, salvage the packets and name the cause.
- **Tests:** `test_gateway_wraps.py`.

## Tests

- [test_an_origin_that_lies_a_tenth_of_a_wrap_ahead_is_not_taken_for_a_past_one](../../checks/finds/gateway/test_gateway_wraps.py)
- [test_wraps_are_counted_through_an_outage_of_the_gateway_with_a_new_leader](../../checks/finds/gateway/test_gateway_wraps.py)
