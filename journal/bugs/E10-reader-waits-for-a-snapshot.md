# E10: a reader that is behind another waits for a snapshot's replay

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on switches with state.

In the simulator, a reader of state that trailed a reader of another output stood still for 4 s after a switch.

## Cause

The new plan had put state that nobody reads into a piece of its own. The next snapshot needed that state, and so all that feeds it, from the floor on.
Those tasks and the reader's were both replay, so they shared a lane, and the snapshot's were older.

## Fix

Replay that lies before the snapshot which is being stored has a class of its own, below that of readers (`node/work/priority.rs`). Every reader that holds the floor has passed it.
It gets a quarter of a core out of turn, from a trailing reader as from a live one, so the floor still rises.

## Tests

`a_reader_of_state_that_is_behind_another_reader_does_not_wait_for_a_replay` (`crates/sim/tests/main/state.rs`), and a unit test of the turns. It was not staged on real processes.

## Cost

While a trailing reader fills the cores, a snapshot that needs a replay takes up to four times as long. The replay itself remains.

## What was tried and failed

Nothing.

## Attacks

Readers of two outputs ran under lasting overload in the simulator, most with a third that trailed. In about 150 seeds no ready task of a snapshot or a replay waited 5 s for a core.

By reading, the tasks that go first for the foremost reader ([E11](E11-overload-with-state.md)) are paid for out of the same quarter of a core. If they took all of it, a snapshot would wait
until the other reader had caught up or the input had reached its limit. That was not seen.
