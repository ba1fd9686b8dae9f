# B11: the limit counted room that freed input had saved

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on storage.

A backlog that packed well was freed at once, and input that did not pack took its place. After one loss, hundreds of blocks stayed single.

## Cause

`move_limit` added what packing had saved, by the nodes' last reports, to the first frame that was kept *now*. The limit never falls, so one such moment was enough.

## Fix

A report says from which frame it counts. The savings are added to the earliest of those frames, and the window without any savings to the present one.

## Tests

`test_room_that_freed_input_had_saved_is_not_offered_again`, on real processes.

## Cost

One more number in each heartbeat. The part of the limit that comes from packing follows the floor a heartbeat later.

## What was tried and failed

Nothing.

## Attacks

The test fails on the release before, with 213 blocks that stay single, and passes on two cores with the fix.
