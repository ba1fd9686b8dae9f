# B110: The simulator took discarded input for lost

## Status

It was a mistake of the simulator's observer, and is fixed there. The product lost nothing.

## How it showed

At 346d8543, seed 6 of the test below broke `NothingDiscarded`: "the input from 7285 was freed with no output".

## Cause

A trace of the amendments and of the main program's terms showed this:

1. An ordinary guest failed at 7285. A best-effort guest that read it ended there too.
2. The operator removed the main program, so the failed guest took over at 7168, and the input from 7285 was kept for it.
3. The operator discarded that input as the manual says, with `remove --discard-unread` for both outputs of the failed guest.

The observer wanted the best-effort guest's outputs to be discarded too. But [no input is kept for those](../../docs/guests.md#when-a-guest-goes-wrong).
The table horizon, which we had taken for a clue, had nothing to do with it.

## Fix

The observer passes over the outputs of a best-effort guest, unless the operator has named it with `--next`. It still judges those of every other guest, main or not.

## Tests

`the_promises_hold_under_faults_while_guests_that_read_each_other_are_forgotten` in [replacements.rs](../../crates/sim/tests/main/replacements.rs) has its old form again.
