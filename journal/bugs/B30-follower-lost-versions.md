# B30: `tables --save --follow` lost versions with no fault

**Status.** Fixed.

**How it showed.** Found by an independent tester of the clients.
Three updates were set on a stream at rest, and a file was then fed. In 5 of 18 runs the follower ended by saying that contents were
gone, and the history could not be replayed. With a lead of 0.1 s, about a third of 40 versions were lost each time.

**Cause.** The follower looked every 500 ms, and held nothing back. It relied on the lead, which keeps a version only on a stream
that has been flowing for a while.

**Fix.** The history is a subscription, which the control store keeps and which needs the right to read. A version expires only once
every subscription has confirmed it. A `set` or `add` that needs the room is refused and names the subscription, and so is a plain `stop`.
`unsubscribe` lets go. See [history-subscriptions.md](../history-subscriptions.md).

**Tests.** `tests/tables/test_followers.py`, and those in `model/view/history.rs` and `controller/progress/history.rs`.

**Cost.** A dead follower holds up a plain `stop`, and in the end updates, as a dead reader holds up input. On a flowing stream each
follower causes two small commits a second.

**What was tried and failed.** The first fix let anybody who may watch hold versions, and so had to bound every wait: 60 s for a version,
and 5 s for a `stop` or an update. A follower that was paused for longer still lost versions, and the waits caused [F17](F17-followers-got-updates-refused.md).

## Attacks

On the first fix, by an independent tester, on real processes.
The script that first showed the bug passes, and the history replayed bit for bit in 4 runs of 200 updates with nodes and the controller killed and the follower paused, and in 16 runs that ended with an immediate `stop`.
A cluster that the previous version had written started and was read correctly. The fix did harm for the minute after a change of leader, even with a healthy follower, and after Ctrl-C on a follower: once the kept versions had filled the room, an update with a stated position waited 5 s and was refused as too late, and a guest was refused because the tables of removed guests were still kept.
That happened in 8 of 8 runs, and in none of 4 before the fix.
