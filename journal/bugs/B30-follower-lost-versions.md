# B30: `tables --save --follow` lost versions with no fault

**Status.** Open for a follower that is paused, cut off or behind for over 60 s, or for 5 s while a `stop` waits, or an update or a guest
that needs the room. That breaks P62 as written. Fixed otherwise.

No fix is possible within the other promises. The leader cannot tell a paused follower from one that will never go on, and the nodes'
room is finite. So either a version is dropped at some time, or whoever may watch can block all updates for ever. A plain `stop` drops
all that the nodes hold, so the same goes for it. Longer waits only move the limit, and lengthen what a watcher can do to others.

**How it showed.** Found by an independent tester of the clients.
Three updates were set on a stream at rest, and a file was then fed. In 5 of 18 runs the follower ended by saying that contents were
gone, and the history could not be replayed. With a lead of 0.1 s, about a third of 40 versions were lost each time.

**Cause.** The follower looked every 500 ms, and held nothing back. It relied on the lead, which keeps a version only on a stream
that has been flowing for a while.

**Fix.** The follower tells the leader which view it has saved (`controller/followers.rs`), and a version expires only once every
follower has it. That goes for the tables of retired stages too. A plain `stop` lets the followers save first. The control store
says who they are, so a new leader keeps the versions too.

A follower needs only the right to watch, so it must not be able to block anything. It has 60 s for each version. A `stop`, or an
update that needs the room, waits for it for 5 s. A follower that hangs for longer can still lose contents, and then says so.

**Tests.** `tests/tables/test_followers.py`, and those in `controller/followers.rs`.
`test_a_follower_that_is_paused_throughout_a_stop_gets_all_versions` is marked as open.

**Cost.** Protocol. For a minute after a follower is killed, the nodes keep versions that output has passed, and a `stop` or an update
that needs their room takes 5 s longer. Runs with no follower are as before. The first fix caused [F17](F17-followers-got-updates-refused.md).

**What was tried and failed.** Nothing.

## Attacks

By an independent tester, on real processes.
The script that first showed the bug passes, and the history replayed bit for bit in 4 runs of 200 updates with nodes and the controller killed and the follower paused, and in 16 runs that ended with an immediate `stop`.
A cluster that the previous version had written started and was read correctly. The fix did harm for the minute after a change of leader, even with a healthy follower, and after Ctrl-C on a follower: once the kept versions had filled the room, an update with a stated position waited 5 s and was refused as too late, and a guest was refused because the tables of removed guests were still kept.
That happened in 8 of 8 runs, and in none of 4 before the fix.
