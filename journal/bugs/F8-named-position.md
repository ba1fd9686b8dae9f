# F8: after a rest, the position that a refusal named would not do

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its part on the test suite.
A `set` that came too late named a position that should allow 2 s for asking again. In a stream's first second it held for 0.1 to 1.1 s,
which made `test_a_refusal_names_a_position_that_will_do` fail on a busy machine. `remove` did the same.

**Cause.** The position went by the mean rate of the last 2 s, rest included, while the input moved at its true rate.

**Fix.** The refusals of `set`, `add` and `remove` go by the rate since the stream began to move (`Gauge::at_pace`). The position that `add` and `remove` choose
by themselves still goes by the mean, or it would lie far ahead after every burst.

**Tests.** `the_pace_leaves_out_a_rest_and_is_zero_in_one`, and `tests/tables/test_named_position.py` for `set` and `remove`. `add` has no test of its own.

**Cost.** Just after a burst, the named position is up to eight times further ahead than it was.

**What was tried and failed.** Nothing.

**Attacks.** `add` was refused half a second into a stream, and the position that it named was accepted a second later.
