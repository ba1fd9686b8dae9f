# F10: On 1,000 machines, a move of state to nodes of one core stalled for 1.9 s

Open. It is a part of [F10](F10-scale-never-reached.md). At 238 frames a second, [the new owners had no idle time](../thousand-machines.md), and most of it went outside the node, on packets.

[many_machines.rs](../../crates/sim/tests/main/many_machines.rs) stages the move on 100 model nodes, but passes, with a gap of 32 ms. The model's messages probably cost less than those machines' did.
