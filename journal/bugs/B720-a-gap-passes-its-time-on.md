# B720: A frame that had once been a gap was given up after a pause of 3 s

## Who found it

An independent test of the census at 6c891406.

## How it showed, and its cause

A source was killed with a block in flight, and stayed away for longer than `--give-up-after 20`. Its successor had that frame acknowledged, and both holders were paused before the next survey. The frame was given up after 3.3 s.

The census kept one time for a block, whether it was a gap or missing.

## The fix

A gap that turns into a missing block begins its time anew.

## Tests

`a_gap_that_is_acknowledged_and_then_missed_gets_a_time_of_its_own` in [census.rs](../../crates/protocol/src/controller/losses/census.rs)

The tester's case on real processes has not been run again.
