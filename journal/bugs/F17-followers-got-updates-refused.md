# F17: versions that were kept for a follower got updates and guests refused

**Status.** Fixed. [Subscriptions](../history-subscriptions.md) have since replaced the mechanism described here, and no update waits for a follower.

**How it showed.** Found by an independent tester of the fix of [B30](B30-follower-lost-versions.md), which caused it.
The leader changed under a healthy follower, or a follower was ended by Ctrl-C. In a series of large updates, each a second beyond
`earliest_update`, one then waited for 5 s and was refused as too late. The third of three guests with a large table was refused for
lack of room, although the others had retired.

**Cause.** There were four.

1. A new leader knew only that there were followers. It kept all versions for a minute, even once it had heard from the only one.
2. A follower took its leave only at the end of the stream.
3. `earliest_update` did not allow for the wait for a follower.
4. The tables of retired stages were never given up for room.

**Fix.** The control store names the followers, 64 at most. A follower also leaves on SIGINT, SIGTERM and an error. While versions
are kept only for followers, `earliest_update` lies 5 s later, and under one leader it does not fall back from there. Retired tables give way as passed versions do.

**Tests.** `test_versions_are_not_kept_for_a_follower_that_has_them_or_has_no_subscription` in `tests/tables/test_followers.py`.

**Cost.** A commit when a follower comes or goes. With no controller, a follower takes up to 10 s to end, unless it gets a second
signal. Nothing is kept between a follower's end and the start of the next.

**What was tried and failed.** At first `earliest_update` fell back when the follower had caught up. Another independent tester found that an older update at that position then outlasted a newer one.
To count the 5 s from a follower's last word was weighed. A healthy one is silent while it
fetches large versions, and would have lost them.

## Attacks

By an independent tester, on real processes.
The six cases of the script that first showed it passed. Followers that got SIGINT or SIGTERM at 30 random moments ended within 0.1 s, and their folder could be carried on to a complete history.
The fix lets `earliest_update` fall back by up to 5 s when a follower catches up or is given up. So of two updates that each name that position, the older can stay in force, which happened in 2 runs of 2, and in none before the fix.

A further tester reran the script that showed the earliest update falling back, and it passes. In four runs of 30 updates at that position, with no follower, a healthy one, a paused one and a killed one, it never fell, and the last update stayed in force.
A healthy follower did not push it out, after a pause it was back to its usual distance within 6 s, and a new run began again at 0.
A change of leader was not tried.
