# F20: the position that a new leader names for an update may not do

**Status.** Open. No output is wrong, and a refused update changes nothing.

**How it showed.** Found by an independent tester of the fix of [F17](F17-followers-got-updates-refused.md). It is older than that fix.
A table was set once a second, each time at `earliest_update`, and the controller was killed and restarted. An update was refused as too late, in 2 runs of 4.

**Cause.** A new leader has no rate of the input until a source has told it of more. Until then the stream looks at rest, so `horizon_after` in `controller/tables.rs` names the bare horizon.
The first reports then bring all that came during the change, so the pace is too high for a second or so.

With a lead of 1 s, the named position lay 2 s of input beyond the horizon before the kill, and at the horizon for 0.1 to 0.3 s after it. In the next second it lay up to 4.9 s beyond it in one run, and 2.7 s in another.
So it can also fall back, both at the change and after it. Of two updates at the positions that were named, the older may then have the later position, and stay in force.

**Fix.** None. Ask again after a refusal. In a series of updates, give each a position beyond that of the last.

**Tests.** `test_the_earliest_position_that_a_new_leader_names_will_do` in `tests/tables/test_followers.py` is marked as this bug.

**Cost.** None.

**What was tried and failed.** No fix was built. Three were weighed.
To name no position until the rate is known would look like fixed tables in `status`, and a new leader cannot tell a stream at rest from sources that have yet to find it.
To add a lead's worth of input is only a guess, since the leader does not know how much came while there was none. On a stream at rest the position would then fall back.
To keep the pace and the furthest named position in the control store changes the view, and with it the simulator's timings.
