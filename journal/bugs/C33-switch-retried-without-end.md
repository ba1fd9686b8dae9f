# C33: a switch that needed a node which never prepared was retried without end

## Status

Fixed.

## How it showed

Found by attacks on the fixes of [E6](E6-slow-frames-on-one-core.md), [E9](E9-drain-stalls.md) and [E13](E13-switches-on-a-thousand-nodes.md).

In the simulator. Five nodes split frames that are too slow for three, and two of them were heard from but prepared no plan. `switch` and `drain` had no answer for as long as that lasted.

## Cause

After 20 s a switch leaves out its stragglers. If the rest cannot have the plan, it is dropped, and a dropped switch is begun again, with the same nodes.
Want of memory could always cause that. Since [E6](E6-slow-frames-on-one-core.md) a long transit can too.

## Fix

The controller remembers when and why a switch was last dropped in this way. A `switch`, `add` or `drain` that had waited 50 s by then is refused with that reason, which is after its third attempt.
The dropped switch must be its own. At first any counted, so by reading a request that had only waited behind another was refused for nodes that it might not need.

## Tests

In the simulator, `a_switch_that_needs_nodes_which_never_prepare_is_refused_in_the_end` and the same for a drain. Both fail without the fix. `add` has the same check, and no test.
Only a unit test in `controller/preparation.rs` shows that another request's attempts do not count. It fails if any attempt counts. Two requests at once were not staged.

## Cost

A request is refused if a node that it needs takes over a minute to prepare. It can be made again.

## What was tried and failed

Nothing. By reading, a switch still waits for as long as *most* of its nodes are heard from and do not prepare.
