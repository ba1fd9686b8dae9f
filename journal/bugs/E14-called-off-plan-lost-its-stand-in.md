# E14: output stalled as a switch was called off

## Status

Fixed. It was a gap in the fix of [E7](E7-slow-links.md), and was in no release.

## How it showed

Who found it is not recorded. A test that was already there failed on it.

On quiet cores, a switch onto slow links was called off after 10 s, and output then stood for 1.7 to 2 s.

## Cause

The old plan stayed only for readers that were trying the *newest* plan. Once the way back was committed, that was another one. After a trial of over 9 s the old plan's time
had run out too, so it left at once. But the failed plan is in charge up to the new cut, and its next output came as late as ever.

## Fix

The old plan stays for a reader that is still trying any plan in force, unless a plan that stops the world waits for it to go (`controller/trial.rs`).

## Tests

`test_a_switch_onto_links_that_were_never_used_does_not_stall` in `tests/switches/test_slow_links.py`, unchanged. It failed in 7 of 8 runs without the fix.
With it, ten runs of ten passed, with a worst stall of 0.27 s.

## Cost

The old plan leaves about a second later.

## What was tried and failed

Nothing else.

## Attacks

By reading, the old plan stays for at most 20 s after the last switch. But a stuck reader could have held up a following `--stop-the-world` for that long. A guard was added for that.

A second attack, also by reading, found three gaps in that guard and the first fix, which named only the newest plan and the one that was called off. All are closed by the present rule.

- The guard looked only at the newest plan. If another switch followed the one that stops the world, as when a node goes, a stuck reader held the stopped world up again.
- A drain does not wait for a trial. One that came late in a long trial took the stand-in from a plan that was neither the newest nor called off, which is this same bug.
- A new leader did not know which plan had been called off.

`controller/trial.rs` has two unit tests of the rule. None of the three was staged: slow links or slow nodes from the commit on had no switch called off in 42 seeds of the simulator.
The test on real processes was not run again with this rule.

A reader that is stuck in a trial still makes a `switch` wait for up to 20 s before it is proposed, also with `--stop-the-world`. Output flows meanwhile.

Both unit tests fail if the rule looks only at the newest plan. They test which plans are helped, and not that the old plan then stays.
By reading, a reader that is stuck in a trial keeps a drain waiting for at most 20 s after the drain's own switch, and only while the stream moves. That was not staged.
