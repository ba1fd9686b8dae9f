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
If its sender may have started again, it takes only packets that repeat its timestamp, and any other begins the heap anew. That is if the sender has since begun a lower number,
or had been counting for less than twice the pause. A sender that starts again needs as long as before to get to the same number, so this holds however many packets are lost.

It assumes that a sender counts at an even pace, as a digitiser does. One that restarts at over twice its former pace, and of which nothing is heard before the second packet of that very heap, cannot be told from one that stalled.

## Tests

`a_heap_that_paused_is_not_completed_by_a_sender_that_has_started_again` (`crates/formats/tests/main/spead.rs`), which failed without the fix.
`a_pause_inside_a_heap_is_taken_for_a_stall_only_if_a_restart_would_have_taken_longer` has both sides of the rule. The testers' cases on real processes pass.

B29's test on real processes demanded that a heap be kept from a sender that had begun only just before its pause. The very same packets come from a restart, so that was wrong.
Its sender now begins 6 s earlier, and the four slow heaps follow the first. The pauses and the assertions are the same.

## Cost

Unless each packet has the timestamp, a heap that pauses for `--wait` becomes flagged zeros, and is counted, where that looks like a restart: in a sender's first seconds,
and if another digitiser on the same port then begins a lower number. So that much of B29 is back, as the price of no wrong samples.

## What was tried and failed

- Giving up every such heap lost those of digitisers that share a port, although each of their packets had the timestamp.
- Doubting only the numbers 0 and 1 left wrong samples from a sender that counts from 100, as another independent tester found.
