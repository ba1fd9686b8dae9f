# C50: an input whose tokens are some frames apart could not be fed ahead of the others

## Status

Fixed.

## How it showed

Found by an independent tester of the clients.

A script fed an input with a token every 16 frames, and then the main one. The first `feed` hung with empty disks, against P7.

## Cause

A source offers a block only once its frame has been dealt. The dealer keeps a few frames ahead of the blocks that nodes have begun to receive, so it never got across the empty frames.

## Fix

A block that follows an empty frame goes by the ring if it has not been dealt (`source/copies.rs`). The dealer then leaves all up to there to the ring, as it does after it has been silent.

## Tests

`test_a_sparse_input_can_be_fed_before_the_other` (`tests/ingest/test_sparse_inputs.py`). Both cases failed without the fix.

## Cost

Where a sparse input runs ahead of the dealer, the frames before its newest token are placed by the ring, and not by the nodes' queues. A sparse token that is sent at the start of each period has that effect all the time.
With one slow node of five, the median delay was then 93 to 205 ms, against 3 to 8 ms before. Send such a token when its position is due.

## What was tried and failed

Nothing.

## Attacks

By an independent tester, on real processes.
The script that first showed the bug passes in all five cases. A sparse input that was fed far ahead came out exact after every process was killed, with no controller, after hosts were wiped in turn, and after nodes were added, replaced or paused.
The cost shows in a live stream too: with one slow node of five, and the sparse token sent at the start of each period, the median delay was 93 to 205 ms, against 3 to 8 ms before the fix.
