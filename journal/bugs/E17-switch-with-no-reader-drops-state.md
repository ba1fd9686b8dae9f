# E17: a switch with no reader connected dropped the state, and the next reader waited for a replay

## Status

Fixed. Outputs stayed exact.

## How it showed

`retune sim --seeds 1 --amend` broke the promise of no stall, once the fix of [A47](A47-freed-input-and-a-store-gone-back.md) had moved the times of syncs.
All outputs had been removed, and a guest had been added. A switch came 40 ms before the guest's reader did. That reader got what the old plan had left in memory, and then nothing for 0.8 s.

## Cause

The cut goes by the readers' reports. With none it was 0, although state had got to position 944. So the old plan left at once, and the new one began again at the floor.

## Fix

With no reader of state, the cut lies no earlier than where the nodes say that state has got to (`plans/cut.rs`). As with readers, that does not hold for a plan that has lost a node.

## Tests

`the_promises_hold_through_amendments_under_drawn_faults` showed it. The case is not staged by design.
