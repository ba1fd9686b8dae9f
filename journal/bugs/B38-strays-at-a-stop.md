# B38: a gateway that was stopped believed stray heaps, and its successor found all digitisers late

## Status

Fixed. It came with the fix of [B33](B33-ending-in-doubt.md).

## How it showed

Found by an independent tester, in an attack on that fix.
In a break, one of eight digitisers sent two heaps with a clock that was 80 s ahead. After SIGTERM the gateway stored zeros up to them.
Its successor began there, and 400 of 400 heaps with right clocks were late.

## Cause

A minute after a signal, a gateway believed any jump that nobody had contradicted. One that ran on believed it only if its sender was still heard by then.

## Fix

A signal decides nothing. The gateway listens for up to a minute, by the same rules as ever.

So that B33 stays fixed, those rules have one more. A jump that silence has followed is believed once a right clock would have passed it too, and after a minute at least.
That makes nobody late. The pace is the least that the sender can have had: what it has sent, over the time that took and `--wait`.

The new count `held_samples` says what a gateway has heard and not settled. In its last line that is what it has dropped.
A standby that is stopped adds what the cluster has not acknowledged.

## Tests

`test_two_strays_before_a_restart_cost_the_others_nothing` in `tests/regressions/clients/test_gateway_packets.py` failed before.
So did `a_receiver_that_is_stopped_does_not_believe_strays` and the test after it, in `crates/formats/tests/main/spead.rs`.

## Cost

One digitiser among several may jump rightly, by more than the gateway then waits, and fall silent within a minute. A gateway that is stopped drops those heaps, and counts them.
It cannot tell them from strays.

Digitisers that pause for longer than a stray is ahead, and then go on from their old timestamps, are late as far as the stray.

## What was tried and failed

Nothing.
