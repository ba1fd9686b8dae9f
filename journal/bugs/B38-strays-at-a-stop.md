# B38: a gateway that was stopped believed stray heaps, and its successor found all digitisers late

## Status

Fixed. At a stop, strays are not believed, and no sample is dropped.

## How it showed

Found by an independent tester, in an attack on that fix.
In a break, one of eight digitisers sent two heaps with a clock that was 80 s ahead. After SIGTERM the gateway stored zeros up to them.
Its successor began there, and 400 of 400 heaps with right clocks were late.

## Cause

A minute after a signal, a gateway believed any jump that nobody had contradicted. One that ran on believed it only if its sender was still heard by then.

## Fix

The gateway was [rebuilt](../gateway-that-does-not-guess.md).
A set array clock coasts through a break, so it tells a right heap from a stray at once. Under a clock that no majority has ever set, the two look alike. Such packets are salvaged at a signal, and stored at the end of the stream, when they can make nobody late.

## Tests

The tests whose names begin with `b38_` in `crates/gateway/tests/main/staged.rs` stage it against the state machine.
`test_two_strays_before_a_restart_cost_the_others_nothing` in `tests/gateway/test_gateway_packets.py` runs real processes.

## Cost

Under an unset clock, right heaps that are far ahead go to the salvage file at a signal.

## Earlier attempts

The rest of this file describes the first gateway, as it was in bccd3e95. That code has gone, and so have many of its tests.

### What was left open

Open. Strays are no longer believed, which had come with the fix of [B33](B33-ending-in-doubt.md). But a gateway that is stopped can drop right heaps that look like strays, and that is lost data.

It takes fewer than a quorum of digitisers, a jump in their timestamps, and silence before the jump is believed. The gateway drops the heaps beyond the jump unless the silences that it saw bear it out, at the pace that it measured.
So it drops them if it started over a minute behind, or if a very long break followed a short scan, or if the jump had several senders, since only the first is credited with the break.
It also drops the last heaps of a survivor whose clock was right, if the clocks that had outvoted it were well behind. That happens at the end of the stream too. `held_samples` counts all of these.

### The partial fix

A signal decides nothing. The gateway listens for up to a minute, by the same rules as ever.

So that B33 stays fixed, those rules have one more. A jump that silence has followed is believed once a right clock would have passed it too, and after a minute at least.
That makes nobody late. The silence just before the jump counts too.
A sender's pace is the least that it can have had: the heaps that followed on each other, over the time that they took and `--wait`. The gateway takes the least pace of those that it has timed for at least half as long as any.

The new count `held_samples` says what a gateway has heard and not settled. In its last line that is what it has dropped.
A standby that is stopped adds what the cluster has not acknowledged.

### Its tests

`test_two_strays_before_a_restart_cost_the_others_nothing` in `tests/gateway/test_gateway_packets.py` failed before.
So did `a_receiver_that_is_stopped_does_not_believe_strays` and the test after it, in `crates/formats/tests/main/spead.rs`.

In `spead/ends.rs`, `a_scan_after_a_break_is_handed_over` and `strays_that_come_in_a_burst_cost_the_others_nothing` failed with the first form.
`a_lone_survivor_that_began_far_ahead_of_the_receiver_loses_nothing_at_a_stop` is marked, and shows what is open.

### Its cost

Right heaps can be dropped at a stop, as Status says.

Digitisers that pause for longer than a stray is ahead, and then go on from their old timestamps, are late as far as the stray.
If a gateway has heard little but strays that came in a burst, it takes their pace, and believes them too soon.

### What was tried and failed

To believe every jump at a stop keeps those heaps, and is how this bug began. By their packets alone they cannot be told from strays. A sample rate that the operator gives would narrow it, and was not built.

The first form took the pace from the doubted sender, over all the time since it was first heard, and counted only the silence after the jump. An independent tester, in an attack on it, found two faults.
A break of 20 s lowered the pace so far that a whole scan, 200 heaps, was dropped at a stop. And strays in a burst raised it so far that a running gateway believed them, and 300 of 300 right heaps were late.

### Attacks

By an independent tester, on real processes.
The case that showed the bug passes, with both controls, and in six runs with random losses and strays `held_samples` accounted exactly for what was not settled.
The pace is averaged over breaks too, so a lone survivor with a right clock, two scans of 2 s and a break of 20 s between them lost its whole second scan at SIGTERM.
A gateway that nobody stopped believed 20 strays that had come in one burst, 100 s ahead, and then found 300 of 300 right heaps late.
Both cases pass without the fix.

Second form: both cases pass, in one run each. The second scan after a break of 20 s is handed over, and strays that came in a burst make nobody late.
The regression test of two strays passes too.
