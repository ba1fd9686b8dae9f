# C76: Output stopped if a source, or all clients, lost only their way to the leader

## Who found it

An independent test of live changes, and one of earlier leads, at d8f0b98b.

## How it showed, and its cause

A source that still reached all nodes had its input acknowledged, but output stopped about 280 frames after the cut. With tables it stopped at the horizon.
The leader learns how far input and output have got only from the clients' own reports, and those had one path.

## Fix

A node or a standby controller carries the client's link to the leader. [Detours](../detours.md) has the design.

## Tests

[test_detours.py](../../tests/control/test_detours.py), and [paths.rs](../../crates/sim/tests/main/paths.rs), which cuts each kind of link for good in the simulator.

## Cost

Two messages, at cluster version 30. A cluster that is still at version 29 has the bug. Speed was not measured.
