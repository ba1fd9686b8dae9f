# F53: A sound plan or a drain is called off, and a sound link is blamed

## Status

Open. No link is blamed since [the guard](../guard.md) replaced the gate and its probes. But 4 switches were called off in the 16 seeds of `messages_that_are_late_for_long_are_not_blamed_on_a_link`, and 1 of 5 on [200 machines](../where-the-time-goes.md).

## Who found it

`test_privileged_a_drain_returns_on_a_starved_core` at 52d6ae9e. An audit of the promises had listed the caveat.

## How it showed, and its cause

In one run of six, the gate called a drain off, since its plan seemed to need 1,596% of a sound link. That breaks P48. Sixteen later runs did not show it.
A probe takes a late echo for a full link, and busy cores probably made it late. In the simulator, 12 s of late messages on links with no limit had the same effect in 2 of 6 seeds.
On crowded cores, `bench::switches` also once had a sound plan called off for a lag of 653 ms.

## What was tried

For a drain, the gate probed links that seemed full again, for up to 15 s. That passed its unit tests. It was left out, since the failure could not be staged on real processes to prove it, and each further probe of a slow link risks a stall ([E23](E23-probes-held-up-a-frame.md)).
Two tests with 60 and 150 busy loops on each core did not show the bug.

## Tests

`echoes_that_are_late_for_long_are_not_blamed_on_a_links_rate` in [probation.rs](../../crates/sim/tests/main/probation.rs) has late messages, and not crowded cores. [test_starved_loop.py](../../tests/memory/test_starved_loop.py) shows it rarely, and its mark excuses only that refusal.
