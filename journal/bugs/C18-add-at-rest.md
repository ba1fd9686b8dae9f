# C18: `add` never returned if the stream rested with three plans in force

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on the control plane.

Two guests came in quick succession, and the input paused before their cuts. The next `add` was neither carried out nor refused.

## Cause

An amendment waited for one of the three plans to retire, and none does until a reader passes a cut.

## Fix

On a stream at rest, an amendment waits ten seconds from the last switch and then pushes the oldest plan out, as `switch` does.

## Tests

`tests/guests/test_add_at_rest.py`.

## Cost

Such an `add` takes up to ten seconds.

## What was tried and failed

Nothing.

## Attacks

With state in the host and in each guest, and a reader that had taken only its first delivery, two more guests were added at rest with three plans in force.
The first took ten seconds. The stream then went on, and the trailing reader and all four guests matched the reference.
