# A409: A gateway that started after an election, with no majority heard, had an unset clock

## Who found it

A review of 572a65b0, whose manual stated it as a limit.

## How it showed, and its cause

A new leader began from nothing, although other gateways still had the clock. The new gateway then believed a lagging antenna. [The oracle's own clock](../an-oracle-with-its-own-clock.md) shows it in 11 of 300 seeds.

## Fix

A report has the gateway's clock if that is set, undisputed and known to within a quarter of the wait. A leader that has no agreed clock takes the lower bound from a prompt report, so that no chain of restarts can move it ahead.

To commit the clock was weighed. No process's time outlasts it, so that would need the time of day, which the clock does not trust. With no gateway left to ask, and before any majority, [a lone wrong clock is the twin of a right one](../twins-at-the-gateway.md).

## Tests

[clocks.rs](../../crates/gateway/tests/main/clocks.rs), [twins.rs](../../crates/gateway/tests/main/twins.rs)

## Cost

Protocol.
