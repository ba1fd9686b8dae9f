# A29: a heap that was kept through a pause was completed with another heap's packets

## Status

Fixed. It came with the fix of [B29](B29-heaps-given-up-early.md), and was in no release.

## How it showed

Found by an independent tester, in an attack on the fix of B29.

A gateway's only digitiser died after the first packet of its heap 5. Two seconds later it was back on the same port, and counted from 1. The first packet of its new heap 5 was lost, or came second.
1,536 samples from another time were stored at the old place, and flagged as real.

## Cause

Only a piece that overlapped, or another length, showed that a number had been used again. A piece that fitted a hole was taken, and ended the pause, so that the next was not even checked.

## Fix

In `spead/heaps.rs`, a heap that has ever paused checks every later packet, and its timestamp too.
If its sender has since begun a lower number, or there can be none, it takes only packets that repeat its timestamp. Any other begins the heap anew.

A sender that starts again still passes for one that stalled if it names the timestamp in first packets only, and every packet before the second of that very heap is lost.

## Tests

`a_heap_that_paused_is_not_completed_by_a_sender_that_has_started_again` (`crates/formats/tests/main/spead.rs`), which failed without the fix. The tester's six cases on real processes pass.

## Cost

Unless each packet has the timestamp, a heap that pauses for `--wait` becomes flagged zeros in two cases that look like a restart: if its number is 0 or 1, and if another digitiser on the same port then begins a lower number.
So that much of B29 is back, as the price of no wrong samples. B29's test of slow packets therefore slows heaps 2 to 5, and not 1 to 4, in case the machine stretches a gap.

## What was tried and failed

Giving up every such heap lost those of digitisers that share a port, although each of their packets had the timestamp. Two tests of B29 showed that. Those with timestamps in all packets are now kept.
