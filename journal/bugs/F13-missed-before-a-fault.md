# F13: a best-effort reader of a guest that had failed was not told what it missed

**Status.** Fixed.

**How it showed.** Found by an independent tester of the clients.
A guest failed at token 50,000, and its best-effort reader came after the floor had passed that. `read` and Python gave
no token and named none as missed. They only reported the fault.

**Cause.** `Consumer::next` returned on an error before it noted how far it had skipped, and both callers looked only after a success.

**Fix.** It notes that however the call ends. `read` and Python name the tokens before they report the error.

**Tests.** `tests/regressions/clients/test_missed.py`.

**Cost.** None.

**What was tried and failed.** Nothing.
