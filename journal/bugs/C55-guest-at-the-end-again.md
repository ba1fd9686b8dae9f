# C55: With a guest that started at the very end, the reader of a slice and `tables --follow` waited for ever

**Status.** Fixed.

**How it showed.** Found by an independent tester of the core.
A guest with a delayed read started at 1000, and the stream closed at 1000. The reader of a slice along an axis that two sources shared never got the initial tokens, and `--follow` never ended.

**Cause.** This is the rest of C19. Those firings lie just after the guest's start, and the mark of what is ingested stays at the end of the input. Both waited for the mark to cover them.

**Fix.** `View::ingested_front` covers the whole stream once every input is acknowledged to its end. Both go by it.

**Tests.** `test_the_reader_of_a_slice_of_it_finishes` in `tests/guests/test_guest_at_the_end.py`, and `test_a_follower_of_the_tables_finishes` in `tests/guests/test_guest_at_the_end.py`.

**Cost.** None.

**What was tried and failed.** Nothing.

## Attacks

By an independent tester, on real processes.
The cases that showed the bug pass. 111 random programs with guests, removals and table updates then ran on real clusters, most of them on very short streams.
No reader of a slice and no follower of the tables hung, and all output was exact.
