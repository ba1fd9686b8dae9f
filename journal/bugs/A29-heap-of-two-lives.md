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

In `spead/heaps.rs`, a heap that has paused for `--wait` takes only packets that repeat its timestamp. Any other begins the heap anew.
A pause that the gateway did not see, because it was paused itself, is [A30](A30-restart-in-a-gateways-pause.md).

## Tests

`a_heap_that_paused_is_not_completed_by_a_sender_that_has_started_again` (`crates/formats/tests/main/spead.rs`), which failed without the fix.
The three testers' cases on real processes show no wrong sample. In one of them the last heap is never settled, as before B29, so it gives no verdict.

## Cost

Unless each packet has the timestamp, a heap that pauses for `--wait` becomes flagged zeros, as in a789985. So that part of B29 is open again.

## What was tried and failed

Three forms tried to tell a stall from a restart without a timestamp.

- Giving up a heap once its sender had begun a lower number lost those of digitisers that share a port, although each of their packets had the timestamp.
- Doubting also the numbers 0 and 1 left wrong samples from a sender that counts from 100, as a second independent tester found.
- Doubting a heap whose pause was long beside its sender's age left wrong samples after two restarts, as a third found. B29's test had been changed to suit that form, which a second reader did not accept. Its first cases are back.

## Attacks

By an independent tester, on real processes.
The six cases that showed the bug pass, and a digitiser that counted from 0 or 1 gave no wrong sample in 90 restarts with lost and swapped packets.
One that counted from 100, died in its first heap and lost the first packet of its next life still had wrong samples flagged as real.
A stall of 0.5 s now costs a heap if it falls in number 0 or 1, or if another digitiser on the same port then begins a lower number.
B29's test of slow packets fails before B29 and passes now, both in its old form and in its new one.

Final form: the six cases that showed the bug pass, and so do 120 restarts of senders that count from 0, 1 or 100. A sender with an even pace still had wrong samples flagged as real in three cases with two restarts, because the gateway took it for older than it was; one of them, with a restart quicker than `--wait`, is new with this form.
So it had after one restart and one lost packet if the gateway was paused meanwhile, as before B29. A stall of 0.5 s in a sender's first second now costs a heap whatever its number, so B29's test passes only with its new timing.

Last form: the six cases that first showed the bug pass, and so do the three with two restarts. One of those three gave no verdict until its last life was made two heaps longer; it then passed, and failed on the code before.
A stall of 0.5 s inside a heap loses nothing if every packet has the timestamp, and one flagged heap otherwise, as B29 says.
