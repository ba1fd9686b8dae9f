# E13: on 1,000 node processes and 16 cores, switches stalled for up to 3.1 s

## Status

Open. With the mends below it was run again on 16 cores, and three switches stalled for 4.5 to 5.7 s. Every output was exact. It takes some sixty nodes for each core.

Standing requests, syncs on all nodes at once and searches for blocks were among its causes, and [are mended](../waiting.md). At 60 MB/s, switches with no fault near then stalled for up to 426 ms. The scenario's own rate has not been run again.

On [1,000 real machines](../thousand-machines.md) at 2 GB/s, ten switches among `dealt`, `fetched` and `held-turn` stalled for at most 373 ms. `corner-turn` was not tried there.

## How it showed

Found by the review of a789985, which ran the scenario again. [The entry on overload](../overload.md) had already said that it fails.

`retune bench scenarios/scale/1000.toml --cores 0-15` failed twice in two runs. [One switch](../overload.md#what-is-left) was proposed five times and took 29 s,
so five of the ten never came. On 28 cores it passed once, with 248 ms at worst.

## Cause

- The scenario forces a switch to `corner-turn`, which those cores cannot carry, and nothing called it off.
- A switch left out its stragglers and was proposed again. All nodes then had to prepare again, and others were late.

What is left was traced in that run. The switches to `fetched` and back to `dealt` were sound. The stalls began 0.4 s after the one to `corner-turn` was asked for, nine seconds before its commit.
Every node then takes in a plan that names 1,000 nodes, all at once on the same cores. After the commit those cores did not carry the plan, and the old one could not stand in, since it was starved too.
The forecast let the switch through because it gives each node the core that it claims: 1,000, where there are 16.

## Fix

- A forced switch now meets [the forecast](E6-slow-frames-on-one-core.md) and [the trial](E7-slow-links.md). So on 16 cores the switch to `corner-turn` may be refused or called off,
  and the scenario would then still fail, for a request that was not carried out.
- A plan that comes out the same without its stragglers, as `dealt` does, is committed as it is.
- Any other is proposed three times at most (`controller/preparation.rs`). The third time it is committed once most nodes are ready and the rest have had their time.

## Tests

Unit tests in `controller/preparation.rs`, and `a_switch_is_made_although_another_node_is_slow_to_prepare_each_time` in the simulator. `test_switches_do_not_stall` in `tests/large/test_thousand_nodes.py` runs the scenario, and is marked as open. It is too large for the test command.

## Cost

A plan can now be committed with a few nodes that have not built its kernels. Others stand in for them, and so does the old plan.

## What was tried and failed

The mends above. To give the forecast the host's cores was weighed, and not built. It expects 1.6 core-seconds for each GB under `dealt`, and 1,000 processes take 60,
most of it whether or not input flows. So it would still be far out, and it would refuse sound switches on small shared machines, whose measured speeds count the sharing already.

## Attacks

Without the bound on rounds, its unit test and its simulator test fail. The bound did not cover a switch that is dropped and begun again: [C33](C33-switch-retried-without-end.md).
