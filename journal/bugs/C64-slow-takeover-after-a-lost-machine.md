# C64: a standby can take over a second to replace a source whose machine has died

## Status

Open. It costs only time.

## How it showed

The simulator's test of the one-second target fails, with `(9, 3), PowerLoss: it took 1.055281s` (the pair is the nodes in all, and on each machine).
On real processes with crowded cores, [the outside check](../promise-check.md) measured takeovers of 0.5 to 1.6 s, and up to 4.7 s if the leader died too.
In three runs whose gateways had only the right to feed, output had a gap of 3.1 s although the takeover was quick. No sample was missing in any of those runs.

## Cause

Not traced. [The rule for hosts](../lost-hosts.md#how-long-a-takeover-takes) has earlier figures, and one cause that was mended.

## Tests

`a_standby_takes_over_within_a_second_of_the_death_of_its_machine` in `crates/sim/tests/main/machines.rs`, which is marked as this bug. Its limits are unchanged.

## What was tried and failed

Nothing yet.
