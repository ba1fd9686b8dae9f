# F26: a delay in the network was taken for a clock that had slipped back

## Status

Fixed, for a path that catches up within 0.4 s and drops nothing. No release had it, since it came with the fix of [A39](A39-clock-that-slipped-back.md).

## How it showed

Found by reading that fix, and staged in the simulation. The network held up one antenna of four for 0.8 s, and then delivered everything.
Its overdue samples were marked as doubted, so `dump --salvage` left them out. They became zeros even where an outage had kept their frames open.
A delay of the whole array or of the gateway itself cost nothing.

## Cause

Each overdue packet was judged on arrival, when a slow network and a slow clock do look the same. Only the packets that follow tell them apart.

## Fix

Overdue packets wait for up to 0.4 s, within `--buffer`. Those that lead without a gap to a packet that is in time are believed.
A clock that is behind stays behind, or skips positions when it is put right.

## Tests

The tests of a delayed path, and of a clock that is put right, in `crates/gateway/tests/main/staged.rs`.

## Cost

A clock that is behind is named 0.4 s later. Delayed packets before a lost one are still doubted, since the gap looks like a clock that was put right.
