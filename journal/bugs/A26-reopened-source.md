# A26: A reopened Python source said that nothing was acknowledged

**Status.** Fixed.

**How it showed.** Found by an independent tester of the clients.
After 5,000 tokens were fed, a new source had `position` 5000 but `acknowledged` 0, and `wait(5000)` blocked. A producer that resumed from `acknowledged` would have appended everything again.

**Cause.** A source counts from where its caller begins, and that was settled only by the first send or flush.

**Fix.** A Python source, which never seeks, begins as soon as it is opened.

**Tests.** `test_a_reopened_source_knows_what_is_acknowledged` in `tests/clients/test_python_edges.py`.

**Cost.** None.

**What was tried and failed.** Nothing.

## Attacks

By an independent tester, on real processes.
The case that showed the bug passes. A source was reopened 40 times, mostly with unflushed tokens, while nodes and the controller were killed; it never went back behind what was acknowledged, and the output was exact.
Waiting on a reopened source also returned after a fill and after the stream's end.
