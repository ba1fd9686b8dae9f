# F7: on small disks, output stood still at each snapshot

## Status

Fixed, for disks with room for more than the least.

## How it showed

Found by the review of a789985, in its part on storage.

With 128 frames between snapshots and room for 131, output stood for 0.3 to 0.6 s at each snapshot.

## Cause

The interval depended on the program alone. Ingress had to wait from the end of the interval until the snapshot was stored and committed.

## Fix

The controller halves the interval, down to 16 frames, while it is longer than the room that is left (`snapshot_interval`, `Controller::room_left`).
It also goes down to 16 when no input has come for a second, in case the disks are fuller than it knows. So the disks need room for only 16 frames of the interval.

## Tests

`test_a_snapshot_does_not_hold_up_a_steady_stream` in `tests/storage/test_room.py`.

## Cost

More snapshots while the disks are nearly full. Ingress still waits if the disks cannot hold 16 frames and all that comes while one snapshot is stored.
No check can refuse that, since the rate is not known at `submit`.

## What was tried and failed

Nothing.

## Attacks

Only read. Every interval is a multiple of 16 frames, so a sequential piece's units end on each snapshot however the interval changes.
