# F28: after a delay of the whole array, packets that were overtaken missed the stream

## Status

Fixed. It came with the fix of [A45](A45-overdue-packets-of-a-wrong-clock.md), and was never released. Every sample was in the stream or the salvage file, and none was wrong.

## How it showed

Found by an independent tester on real processes. The network held all 750 packets of five right clocks for 1.5 s. Before 4eb9128a, all were stored in both cases.

| the delay ends | salvaged | of those, `dump --salvage` merged |
|---|--:|--:|
| in order, 20 ms after newer packets | 560 | all |
| shuffled over 50 ms, in five runs | 292 to 602 | none |

## Cause

- A packet that leaps ahead and is in time makes all before it overdue at once, since the gateway may have been deaf. Overdue packets wait 0.4 s for a verdict, and their frames closed after `--wait`.
- Each antenna voted with its last packet, so a report in the middle of a burst set the array clock back. Right packets then looked early, which is a sign of a wrong clock.

## Fix

Zeros wait for the verdict on the overdue packets that come within `--wait` of a leap. A packet that is behind the clock does not vote if a later one has just come.

## Tests

`a_delay_of_the_whole_array_costs_nothing_although_it_ends_out_of_order` in `crates/gateway/tests/main/staged.rs` fails without either half of the fix.
The seeded tests never demand that a delayed packet be believed, so they could not see this.

## Cost

After a silence of all a gateway's antennas, overdue packets can delay its zeros by up to 0.8 s.

## What was tried and failed

To drop the rule for leaps was weighed, and not built. A gateway that was deaf would then believe a clock that had slipped meanwhile, for one `--wait`.
