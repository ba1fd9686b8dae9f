# E2: large state in tight memory is evicted and replayed

## Status

Fixed. The case on real processes can still exceed 500 ms for another reason, which is [E11](E11-overload-with-state.md).

## How it showed

Found by the review of a789985, in its part on switches with state. The README already named a case like it.

`peaks` of `search` stood still for 9 to 41 s in a switch near the plan's limit, while `beams` went on. In the simulator, a chain with memory for five units stalled for 6 to 10 s.

## Cause

A switch's own work left the reader of state half a window behind the other. Its oldest units then counted as replay, while its chain ran on.
The cache evicted the chain's outputs, and then the carry at the cut. With three plans' oldest tasks admitted it had no room at all, and evicted even the newest carry.
Each loss meant a replay from the snapshot, on a quarter of a core.

## Fix

- `node/pins.rs` pins the foremost carry of each chain, the carry at each cut and at the next snapshot, and what state has made that its foremost reader has yet to pass.
- Pinned results go last, but within the same total as before, and tasks get less room if pins take over half. Only pinned carry may stay beyond that total, up to an eighth of `--memory`.
- A switch is refused unless the carry that the old plans hand over fits beside the new plan (`controller/planner.rs`).
- The window is short enough for the outputs of state to fit in a sixth of each node that has that state.
- A punctual reader of state stays live for as long as it is the cluster that keeps it waiting (`controller/marks.rs`).

## Tests

`a_chain_keeps_its_carry_while_three_plans_fill_the_memory` (`crates/sim/tests/main/state.rs`), in which one of 60 seeds stalled for 7 s without the pins, and two unit tests in `node/results.rs`.
In `tests/switches/test_large_state.py`, `peaks` stalled for 12.9 s before. In five runs afterwards its stalls were never the longest. `bench/switches.sh` was not run.

## Cost

The view has three more marks, so the protocol's version and the control store's format have changed. The window is shorter where wide state lies on few nodes.
A switch can be refused for want of room for the carry. Carry that takes over an eighth of a node is no longer pinned if tasks fill the rest.

## What was tried and failed

With only a 32nd of the memory safe for carry, the simulator's case still stalled for 10 s.
When pinned carry could push out the tips of a replay, one seed of the test of C25 never ended. Now it cannot.

## Attacks

The pins do not cure every such stall. Where guests have filled the memory, the oldest of three plans can still start again and again from the snapshot,
and one switch stalled for 10 s. That is recorded and tested as [C25](C25-chain-starts-again.md). In several hundred seeds with little memory, no node passed an allowance that the planner knew of.

Only read: `delivered_from_state` and `live` follow only reports that need the right to read. A false one can unpin outputs, pin up to a sixth of the memory, or make
replay count as live. It cannot move the floor.
