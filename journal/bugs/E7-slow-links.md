# E7: a switch to `fetched` stalled output on slow or busy links

## Status

Fixed on one machine with shaped links. It was not run again on twelve machines, where it first showed.

## How it showed

Found by the review of a789985, in its part on switches. The README already named a case like it.

Eight equal links took 1.4 s over a frame, and were a quarter full. A switch to `fetched` stalled output for 1.8 to 3.2 s, again and again.

## Cause

As in [E6](E6-slow-frames-on-one-core.md). Also, the old plan stopped standing in with the new plan's first answer. Some frames happen to be on the node that computes them,
so that answer came at once, and the next was late in full.

## Fix

Where the links have been timed, the forecast of E6 refuses the switch. Links that the old plan never used cannot have been, so every new plan is also on *trial*.

- Each reader (`consumer/trial.rs`) goes on asking the old plan for any output that is 250 ms late, until the new one has needed no such help for 750 ms and for one delivery
  for each node, up to 16. Each relapse asks for another turn of the nodes. The old plan is not retired meanwhile.
- After seven helps the controller (`controller/trial.rs`) switches back. `switch` fails with the reason, and that plan is barred on those nodes for a minute.

## Tests

`tests/switches/test_slow_links.py`: one switch is refused, and the other is called off after 7 to 12 s with a worst stall of 0.27 s, since [E14](E14-called-off-plan-lost-its-stand-in.md).
Unit tests in `consumer/trial.rs` and `controller/retirement.rs`.

## Cost

- `switch` returns after about 1.8 s in place of 0.8, and the next switch or guest waits for the trial. In a slow stream a trial takes up to 8 s, and a bad one up to 20 s.
- A consumer's report has a new field, so the protocol's version is raised.
- A reader that reports false helps can have switches called off.

## What was tried and failed

A trial of four deliveries passed `fetched`, because several frames in a row were local.

The trial is evidence, and not proof. A plan that turns uneven later can still leave gaps. So can a wrong forecast, if the old plan's own transit is over 250 ms.
An output that follows state has the forecast but no trial, since the old plan's state stops at the cut. A leader that is elected in the middle of a trial does not know the way back.

## Attacks

- **A busy machine.** Sixteen tests of `crates/cli` that switch or drain passed on two cores. So did twenty switches on twelve nodes and three short scenarios, all at once on two cores, with 48 busy loops beside them for most of the time.
- **`short/switches` and `short/stateful` no longer fitted their stream.** Eight switches with their trials take longer than its 12 s, so the last ones met a stream at rest, and once, under a load of 250,
  two had not been made when the run ended. Both scenarios now hold for 30 s, which leaves a switch about as much slack as it had before. Nothing else in them is changed.
- **Pauses.** In the simulator every node was paused at random, again and again. With pauses of up to 0.4 s, none of 40 switches was called off. With pauses of up to 0.8 or 1 s, for 11 to 29% of the time, 3 of 60 were.
  So a sound plan can be called off where all processes keep stopping for most of a second.
- A reader that lies can have switches called off: [D13](D13-lying-reader-calls-switches-off.md).
- Only read: a leader that is elected in mid-trial still keeps the old plan standing by, for up to 20 s, but then lets the new one stay however late it is. No request hangs on that.
