# B420: Behind a backlog, one lost frame costs the output of state for all of it

Open.

## Who found it

A reading of the manual and the journal at 572a65b0. An independent test of blocks then staged it.

## How it shows

One frame rots on both its holders, with 400 intact frames behind it. Nothing has been read or computed. Once it is given up, the output of state is withheld for 401 frames. With 3 frames behind it, that is 4.

## The cause

A token must never have two values, so all that may have been computed from the real samples is withheld. A node that has died or restarted cannot say how far it had got, so all input that was stored counts as exposed.

## What was tried

No fix was tried. Such a node may indeed have worked off the backlog for a reader that nobody heard. A cure needs a bound on what nodes may serve, which is saved before they serve it.

## Tests

`test_one_lost_frame_does_not_cost_the_whole_backlog` in [test_storage_withheld_backlog.py](../../checks/finds/storage/test_storage_withheld_backlog.py).
