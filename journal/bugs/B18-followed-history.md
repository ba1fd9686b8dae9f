# B18: `tables --save --follow` stopped when the first slice closed

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its part on the clients.
It exited with 0 while other slices were being fed. The history could not be replayed, and later versions were
lost.

**Cause.** It waited for the state `ended`, which only says that every input's end is known.

**Fix.** It follows until the view that it has saved shows all input ingested, and a horizon beyond the last firing that uses a
table. No update can then change the output.

**Tests.** `tests/tables/test_history.py`, which also shows that it still ends when inputs end in different places.

**Cost.** None.

**What was tried and failed.** Nothing.

**Attacks.** The follower could now wait for ever, so it was tried with a lead of 20 s, a guest that begins beyond the end, a guest that was removed,
and a slice that is never closed. It ended each time.
