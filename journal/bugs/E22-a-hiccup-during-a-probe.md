# E22: A hiccup of the network during a probe has a sound plan withdrawn

## Status

Fixed. Every output was exact. It was shown only in the simulator.

## Who found it

The restoring of a test of rehearsals, which had excused every withdrawal of a plan with state.

## How it showed

At 25% load, on links with no limit on their rate, a plan was withdrawn "as it needs 108% of the link of n2". That node's probe had reported a full link of 35 kB/s. Four seconds earlier it had seen 2.8 MB/s. That breaks P141. Output does not stall.

By chance alone it is rare: 1,440 further switches did not show it. If messages between nodes are up to 0.7 s late for the first 2.5 s of a switch, it shows in 9 of 16 timings.

## Cause

`node/link_probe.rs` takes three late echoes for a full link, and derives its rate from their delay, even if they had the shortest padding. The gate never probes a full link again, although its verdict may come seconds later.

## Fix

Before the gate refuses a plan, each link that was found full is probed afresh, once.

## Cost

A refusal takes one more probe, which may run beside the shadow. A hiccup that covers both probes still has the plan refused.

## Tests

[a_hiccup_during_the_probes_has_no_sound_plan_withdrawn](../../crates/sim/tests/main/probation.rs)
