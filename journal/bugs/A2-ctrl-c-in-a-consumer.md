# A2: Ctrl-C made a Python consumer skip an array

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its part on the clients.
A loop over a live consumer was interrupted and run again. One array was missing for each interruption, and was
confirmed. An interrupted `all()` lost all that it had gathered.

**Cause.** The native call returned its data, Python raised at once, and the native position had moved on.

**Fix.** The native `next(position)` gives the same answer until it is asked for a later position. The Python side makes no call
between taking an array and recording that, and CPython raises a signal's exception only around calls and loops. `all()` gathers
in the consumer, so a later call or loop gets what had arrived.

**Tests.** `test_ctrl_c_makes_no_gap_in_a_consumers_output` in `tests/clients/test_python_edges.py`, and
`test_interruptions.py` beside it.

**Cost.** None. An array that has been handed over is the caller's: if the body of the loop is interrupted, the next request
confirms it, as before.

**What was tried and failed.** Nothing.

**Attacks.** A best-effort consumer took 795 interruptions while it changed between a loop, `all()` and `commit()`. Nothing was lost or repeated.
