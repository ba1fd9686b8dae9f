# F3: after a guest, a history could not replay the host, and a best-effort reader was not told what it missed

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on the control plane.

`reference --history` refused a history that had a guest's table. A best-effort reader that returned after its output had been retired got no tokens, and no list of missed ones.

## Cause

A replay took any table that the program lacked for a sign of another program. Retirement deleted every subscription to the output.

## Fix

A replay passes over a table `name.theirs` if the program has nothing called `name`, as only then could a guest have had that name.
Retirement keeps the best-effort subscriptions that have not confirmed the end. They do not count as subscribers when the floor moves.

## Tests

`tests/guests/test_after_a_guest.py`.

## Cost

Such a subscription keeps its place in the view until the next amendment after it has been read, or `unsubscribe`.

## What was tried and failed

Nothing.

## Attacks

A best-effort reader returned after its guest had been removed and a second one had come and gone. It was told of all that it had missed, and a plain `stop` then worked.
