# E320: Behind a backlog, the slowest node makes a new plan's first frame twice

## Status

Open. No answer is wrong. It is what is left of [a guard that doubled that node's work](../what-a-switch-adds.md).

## How it shows

Five model machines work off a backlog, and a frame takes the slowest 0.34 s. In one of two switches to tiles that had never run, one gap was 735 ms. Frames are 200 ms apart.

## The cause

That node's every frame is late enough for the guard. Until it has timed the new plan's tiles, it puts the old plan's task first, and then goes on with the new one's so that the reader can compare them.

## What was tried

Trusting new tiles until they overrun. Tiles that were ten times as slow then left gaps of 942 ms, for 527.

## Tests

`a_guard_does_not_have_the_slowest_node_make_its_frames_twice` in [backlogs.rs](../../crates/sim/tests/main/backlogs.rs). Its mark excuses only a gap of under two such frames and 0.2 s.
Whether one run shows it is luck: with frames of 0.30 to 0.45 s, 6 runs of 12 did, with gaps of up to 906 ms. So the test tries further speeds until one does.
