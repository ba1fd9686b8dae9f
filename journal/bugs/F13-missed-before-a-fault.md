# F13: a best-effort reader of a guest that had failed was not told what it missed

**Status.** Fixed.

**How it showed.** Found by an independent tester of the clients.
A guest failed at token 50,000, and its best-effort reader came after the floor had passed that. `read` and Python gave
no token and named none as missed. They only reported the fault.

**Cause.** `Consumer::next` returned on an error before it noted how far it had skipped, and both callers looked only after a success.

**Fix.** It notes that however the call ends. `read` and Python name the tokens before they report the error.

**Tests.** `tests/clients/test_missed.py`.

**Cost.** None.

**What was tried and failed.** Nothing.

## Attacks

By an independent tester, on real processes.
The script that first showed the bug passes. A best-effort `read` that was paused while its output ended, by a guest's fault, a halt or a `stop`, named what it had missed, and Python readers beside it got each token once.
The regression test passed 40 times on crowded cores, but it hung whenever it was held up for 0.1 s before it opened its first reader of the guest, because the floor then passed the bad token.
An older fault showed nearby: behind a stage that writes several tokens in a firing, a failed guest's reader lacks the sound tokens of the last such firing.
