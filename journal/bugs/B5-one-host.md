# B5: both copies ended up on one host although another had room

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on storage.

With two hosts of two nodes, a drain or a short pause left blocks on one host. `status` was all clear, and the loss of that host lost them.

## Cause

Repair took any candidate for a safe partner. The dealer could deal a frame to three nodes of one host, and snapshots were saved with no regard to hosts.

## Fix

- A partner on the same host is not safe if any candidate is on another. Repair copies the block there, and the copy that this makes needless is
  [freed](B6-surplus-copies.md).
- If a frame was dealt to three nodes of one host, the third gives way to a node of another host, if one is among the next 24 places of the ring.
- A snapshot is saved on two hosts, and saved again if it is not.
- `status` counts such copies as single. Doubts and drains do not wait for them, so a full host holds up nothing but the operator.

## Tests

`a_block_on_one_host_is_single_and_is_copied_to_another_if_there_is_one` and `a_frame_that_was_dealt_to_one_host_has_a_candidate_on_another`
fail without the fix. On real processes: both tests of `storage/test_hosts.py`.

## Cost

A block that was acknowledged on one host, because the other was slow, is copied once more. Until then it is on one host, and counted as single
by each of its holders. Where the other hosts have no room, that count stays.

## What was tried and failed

Nothing.

## Attacks

- Four nodes on one host and one on another, which had no room for a copy of each block. The blocks on one host were counted, a drain returned,
  and one more loss cost nothing: `test_a_drain_does_not_wait_for_a_host_that_is_full`.
- A host with three nodes of five was lost after a snapshot: `test_the_snapshot_outlives_a_host`. It passed, but so did one run without the fix.
