# A46: a clock that was behind was believed whenever it was heard alone

## Status

Fixed. A clock that falls behind while the others are silent, and repeats no timestamp, is still believed, as [the manual](../../docs/gateway-reference.md#limits) says.

## How it showed

Found by an independent tester on real processes, with five antennas of 100 packets a second. One clock was 1 s behind.

| case | wrong packets flagged as real |
|---|--:|
| Its packets had been salvaged for 2 s. Then the others were silent for 3 s | 201 |
| The gateway was restarted while all five sent, and heard that one first | 12 to 14, in each of five runs |
| It slipped back by only 0.35 s, while the others were silent. This was measured with the first two cases fixed | 5 |

The code before [A45](A45-overdue-packets-of-a-wrong-clock.md) gave 226 and 33 in the first two.

## Cause

A packet was overdue only if the array was known to have passed it. That mark stands still while the others are silent, and a restarted gateway is told an old one.
The decoder also holds a new sender's first packets, so the gateway may get many of them before any other sender's.

The seeded tests excuse such packets, by the third case of [evidence.rs](../../crates/gateway/tests/main/evidence.rs). That case no longer covers an antenna that has been overdue for 0.4 s.

## Fix

An antenna whose packets have been overdue for 0.4 s stays overdue until one comes in time. So does one whose first packet is behind the clock, yet far beyond where the array stopped,
and one that sends other samples for a place that is behind the clock.

## Tests

`a_clock_that_is_known_to_be_behind_is_not_believed_while_the_others_are_silent_or_held` and the test after it, and `a_clock_that_repeats_timestamps_while_the_others_are_silent_is_not_taken_for_a_stall`, in `crates/gateway/tests/main/staged.rs`.

## Cost

A right clock on a path that is always over `--wait` slow is now doubted while the others are silent too.

## What was tried and failed

To keep an antenna overdue from its first overdue packet also held the last packets of a delayed burst, which then missed the stream. `late_packets_of_a_delayed_path_that_catches_up_are_not_doubted` showed that.
