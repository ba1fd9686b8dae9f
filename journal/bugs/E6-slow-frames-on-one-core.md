# E6: a switch to a plan that gives a slow frame to one core stalled output

## Status

Fixed. Such a switch is refused.

## How it showed

Found by the review of a789985, in its part on switches.

Five nodes at 40% load shared frames that take one core 3 s. `switch --layout dealt` stalled output for 1.1 to 2.3 s, `--force` onto one node for 1.4 s,
and the tuner did the same unasked under overload, for up to 3.1 s.

## Cause

Nodes run the oldest task first, so an output comes at most one *transit* after the one before: the time that one output takes through the plan, with nothing ahead of it.
Nothing bounded the transit of a new plan. The checks looked only at spans of over a frame and at rates, and `--force` skipped the second.

## Fix

`cost/transit.rs` in the compiler forecasts a transit from measured costs and links. If the old plan's or the new one's is over 400 ms, `long_transit` (`controller/stalls.rs`)
demands that the new plan keeps up, and either adds no more than 400 ms to a gap or is as quick as the old one. It is one of `Planner::obstacle`'s checks, so it binds
the operator, `--force`, the tuner, guests, drains and nodes that join. A switch waits for the first timings of work, for up to 8 s.
Where the forecast is wrong, [the trial](E7-slow-links.md) takes over.

## Tests

`tests/switches/test_slow_kernels.py`, and `slow_plans::` in the simulator. With the fix the three switches by the operator are refused, and the worst stall was 0.26 s on a busy machine.

## Cost

- A cluster that has left `dealt` cannot return to it without `--stop-the-world`, if a frame takes one core more than 400 ms plus the frames' spacing.
  With frames of 320 ms the simulator makes 64 of 64 switches, and with frames of 1 s it makes 35 of 60.
- A switch or an `add` in the first second or two of a stream waits for timings. So does one just after a change of leader.
  The tuner keeps its measurements through an amendment, so that one guest after another need not wait.

## What was tried and failed

Nothing. The transit leaves out the handover of state, and the history that a new plan's stages peek at.

## Attacks

- With `long_transit` taken out, the two simulator tests of slow frames fail.
- A plan that is refused without its stragglers was proposed again without end: [C33](C33-switch-retried-without-end.md).
- The two timed tests that had once failed under load passed twice each, with stalls of 0.21 and 0.04 s at worst.
- `tuner/slow-node`, cut down to four nodes and 22 s from the corner turn: the tuner left the slow node in one switch, with a stall of 70 ms.
