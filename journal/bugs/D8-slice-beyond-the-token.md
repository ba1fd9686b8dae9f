# D8: `read` could falsify the cost model

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its part on security.
A subscription to lanes `0..2**63` of 16 was accepted. The capacity became 0 B/s, and a sound `switch` was refused.

**Cause.** Only the client checked a slice against the output, and the planner counts each subscription by the size of its slice.

**Fix.** The controller makes the same check (`Shape::check_slice`), so no subscription counts for more than one whole reader.
The best-effort subscriptions of one output that have no reader count for one reader at most. Those that hold output count in full, until `unsubscribe`.

**Tests.** `tests/security/test_read_right.py`.

**Cost.** While several best-effort readers of one output are away, plans allow for only one of them.

**What was tried and failed.** Nothing else.

**Attacks.** Slices that are empty, reversed, one too long, near 2**64 or of an unknown axis were all refused. But a hundred sound best-effort subscriptions
without readers lowered the capacity 25 times. That is mended, and `test_many_subscriptions_without_readers_do_not_spoil_the_cost_model` shows it.
