# D8: `read` could falsify the cost model

**Status.** Fixed.

**How it showed.** A subscription to lanes `0..2**63` of 16 was accepted. The capacity became 0 B/s, and a sound `switch` was refused.

**Cause.** Only the client checked a slice against the output, and the planner counts each subscription by the size of its slice.

**Fix.** The controller makes the same check (`Shape::check_slice`), so no subscription counts for more than one whole reader.
Subscriptions whose readers have gone still count, until `unsubscribe`; `status` lists them.

**Tests.** `tests/regressions/access/test_read_right.py`.

**Cost.** None.

**What was tried and failed.** Nothing else.
