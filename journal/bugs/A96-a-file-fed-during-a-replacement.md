# A96: A replacement that is under way is not compared with files fed meanwhile

## Who found it

An independent test of the fix of [A91](A91-a-replacement-misreads-a-running-source.md), at 7803c34b.

## How it showed, and its cause

A `replace` and a short `feed` of VDIF, 100 ms apart, both succeeded, though the new `unpack` contradicted the headers.
The client of `replace` checks the slices' records once, before its request, and a feed checks only the programs that are committed while it runs.

## Fix

The leader orders records and amendments, so the check has moved there from the client. It runs when a guest is proposed, and again in the step that commits it, or a removal.
A feed or a gateway checks the program again once its record is committed, before it sends a new sample. Whichever comes second is refused.

An independent test of this found two gaps where the leader does not hear a source. So the leader now goes by what the nodes hold, and a gateway stops at the first sample that would be misread.

A digest of the records in the request was not built: each new file changes it, so a loop of short feeds could have starved `replace`.

## Tests

`test_a_waiting_replacement_and_a_feed_that_it_misreads_do_not_both_succeed` in [test_replaced_unpack.py](../../tests/guests/test_replaced_unpack.py)
