# A43: a clock that is ahead is believed if its path is delayed by more

## Status

Fixed, but for the packets that arrive within the wait of their timestamps. No receiver can tell those from right ones when they come, and [the manual](../../docs/gateway-reference.md#limits) states that limit.

## How it showed

Found by an independent tester, in the gateway's simulated world, with a wait of 0.2 s and 100 packets a second. One clock of four was ahead, and its path held all packets and then delivered them at once.
These are the wrongly stamped packets that were believed, before f1fd73d5 and with it. `dump --salvage` merges those that are salvaged as late.

| ahead, s | delay, s | in the stream, while an outage keeps frames open | in the stream, with no outage | salvaged as late, with no outage |
|---|---|---|---|---|
| 0.5 | 0 | 0, 0 | 0, 0 | 0, 0 |
| 0.5 | 1.5 | 46, 120 | 46, 46 | 0, 74 |
| 1 | 2.5 | 46, 170 | 46, 46 | 0, 124 |
| 0.3 | 3 | 46, 290 | 46, 48 | 0, 242 |

## Cause

Where the delay cancels the error, packets look as if they were in time. Since f1fd73d5 those also vouch for all the overdue packets before them.

## Fix

Overdue packets that have led to one in time wait for another 0.4 s. If their antenna sends a packet that is too early meanwhile, they count as doubted again.
All six cases of the table with a delay now give 46, counting the stream and the late packets together.

That held only for a burst that came in order. [A45](A45-overdue-packets-of-a-wrong-clock.md) replaced it with a rule that needs no order.

## Tests

`a_clock_that_is_ahead_on_a_delayed_path_does_not_vouch_for_its_overdue_packets` and the test after it, in `crates/gateway/tests/main/staged.rs`.

## Cost

The overdue packets of a sound but delayed path are placed 0.4 s later. If an outage ends in that time, they are salvaged as late and miss the stream.
