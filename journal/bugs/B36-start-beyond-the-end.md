# B36: A `start` beyond the end of an output confirmed all of it

**Status.** Fixed.

**How it showed.** Found by an independent tester, as a suspicion that a test then confirmed.
`read(start=5001)` on an unread output of 5,000 tokens was granted, and the consumer said that 5,001 tokens had been read before.

**Cause.** A start confirms what lies before it, and was checked only against what had been released.

**Fix.** The controller refuses a start beyond a known end. On a stream that is still open, a start may lie ahead as before, and the documents now say that it confirms.

**Tests.** `test_a_start_beyond_the_end_is_refused_and_confirms_nothing` in `tests/clients/test_python_edges.py`.

**Cost.** None.

**What was tried and failed.** Nothing.

## Attacks

By an independent tester, on real processes.
A start beyond the end was refused, also for a best-effort reader and after a restart of the controller, and the whole output could still be read.
A reader that started ahead of an open stream got the right tokens. One that had started beyond where the stream later ended finished, and could be opened again.
