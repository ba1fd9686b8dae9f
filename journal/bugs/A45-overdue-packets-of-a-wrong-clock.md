# A45: overdue packets of a wrong clock were believed

## Status

Fixed. [evidence.rs](../../crates/gateway/tests/main/evidence.rs) states the four cases in which a wrong timestamp may still be believed.

## How it showed

An independent tester saw wrong packets flagged as real in 4 of 200 simulated runs with a slipped clock and a delayed path. The oracle had never judged a timestamp that was behind.
Once it did, 52 of the 600 usual seeds failed, and 267 of 600 with delayed paths. In most, wrong packets were salvaged as late, and `dump --salvage` would have merged them. In at least 41 of the 1,200 runs they were in the stream.

## Cause

- Any later packet of an antenna that had come in time cleared an overdue one. So a clock that slipped back filled its antenna's earlier holes. And one reordered packet undid the fix of [A43](A43-clock-ahead-on-a-delayed-path.md).
- A packet was overdue only where zeros were due. That mark stands still in a gateway that is paused, has just started, or has just taken over.

## Fix

One rule decides on all overdue packets, whatever their order. They must run without a gap into a packet that came in time, and their antenna must have shown no sign of a wrong clock. The signs are an early packet, and a place heard twice.
What is overdue now follows from the packets' own arrival and from the controller's replies, and not from the gateway's role.

## Tests

The invariant "nothing from the past" in both seeded tests, two planted bugs, and the last three tests of `crates/gateway/tests/main/staged.rs`.
`a_clock_that_is_put_right_during_an_outage_does_not_vouch_for_its_earlier_packets` became stricter: none of its wrong packets may count as merely late.

## Cost

A straggler that is over `--wait` late is placed or counted 0.4 s later. If its neighbour was lost, it is doubted and stays out of dumps.

## What was tried and failed

| attempt | runs that still failed |
|---|--:|
| Signs that count only by time | 29 of 1,200, mostly by one step of delay; then 35 of 5,000, where stragglers came over 0.4 s after the sign |
| A sign also condemns all places up to its own | 5 of 8,000. Packets that left the early queue shortened the doubt |
| One mark for both packets and replies | 1 of 8,000. A paused gateway's reply is newer than its socket |

The oracle was corrected twice on the way. A right packet is no second content for the place of an early one, and packets from before the origin have no place.
To doubt every overdue packet would need no backlog at all, but would bring [F26](F26-delayed-path-taken-for-wrong-clock.md) back.
