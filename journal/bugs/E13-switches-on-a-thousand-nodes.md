# E13: on 1,000 node processes and 16 cores, switches stalled for up to 3.1 s

## Status

Open, as the scenario has not been run again: it needs 16 quiet cores and 50 GB. The causes that reading shows are mended.

## How it showed

`retune bench scenarios/scale/1000.toml --cores 0-15` failed twice in two runs. [One switch](../overload.md#what-is-left) was proposed five times and took 29 s,
so five of the ten never came. On 28 cores it passed once, with 248 ms at worst.

## Cause

- The scenario forces a switch to `corner-turn`, which those cores cannot carry, and nothing called it off.
- A switch left out its stragglers and was proposed again. All nodes then had to prepare again, and others were late.

## Fix

- A forced switch now meets [the forecast](E6-slow-frames-on-one-core.md) and [the trial](E7-slow-links.md). So on 16 cores the switch to `corner-turn` may be refused or called off,
  and the scenario would then still fail, for a request that was not carried out.
- A plan that comes out the same without its stragglers, as `dealt` does, is committed as it is.
- Any other is proposed three times at most (`controller/preparation.rs`). The third time it is committed once most nodes are ready and the rest have had their time.

## Tests

Unit tests in `controller/preparation.rs`, and `a_switch_is_made_although_another_node_is_slow_to_prepare_each_time` in the simulator. None shows the stall itself.

## Cost

A plan can now be committed with a few nodes that have not built its kernels. Others stand in for them, and so does the old plan.

## What was tried and failed

Nothing. Whether the stall is gone is not known.

## Attacks

Without the bound on rounds, its unit test and its simulator test fail. The bound did not cover a switch that is dropped and begun again: [C33](C33-switch-retried-without-end.md).
