# F20: the position that a new leader names for an update may not do

**Status.** Fixed. No output was wrong, and a refused update changed nothing.

**How it showed.** Found by an independent tester of the fix of [F17](F17-followers-got-updates-refused.md). It is older than that fix.
A table was set once a second, each time at `earliest_update`, and the controller was killed and restarted. An update was refused as too late, in 2 runs of 4.

**Cause.** A new leader has no rate of the input until a source has told it of more. Until then the stream looks at rest, so `horizon_after` in `controller/tables.rs` names the bare horizon.
The first reports then bring all that came during the change, so the pace is too high for a second or so.

With a lead of 1 s, the named position lay 2 s of input beyond the horizon before the kill, and at the horizon for 0.1 to 0.3 s after it. In the next second it lay up to 4.9 s beyond it in one run, and 2.7 s in another.
So it can also fall back, both at the change and after it. Of two updates at the positions that were named, the older may then have the later position, and stay in force.

With a lead of 5 s the second effect was far worse: the named position lay 66 to 106 s ahead. About 3 s of input seemed to have come in a quarter of a second, and that pace was applied to 7 s.

**Fix.** The view already holds the last leader's pace: the horizon lies one lead beyond the input. For its first 8 s a leader goes by that pace, and takes the input to be at least 5 s beyond
the last commit (`Trail::reach_in_takeover`). The position stands still until the stream has caught up with that guess, so it does not fall back.
After more than 5 s with no leader, the position can still be too early until the sources have reported. The refusal then names one that will do.

**Tests.** `test_the_earliest_position_that_a_new_leader_names_will_do` in `tests/tables/test_followers.py`, and a unit test of `Trail` for both bounds.

**Cost.** For those 8 s, an update at the named position acts up to 5 s later than it might. One without `--at` does not.

**What was weighed.** To name no position until the rate is known would look like fixed tables in `status`. To hold `status` back until the sources report would silence it just when it is wanted.
To store the pace would need a new section, and would still not say how much came while nobody led.
