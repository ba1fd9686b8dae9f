# B30: `tables --save --follow` lost versions with no fault

**Status.** Fixed.

**How it showed.** Found by an independent tester of the clients.
Three updates were set on a stream at rest, and a file was then fed. In 5 of 18 runs the follower ended by saying that contents were
gone, and the history could not be replayed. With a lead of 0.1 s, about a third of 40 versions were lost each time.

**Cause.** The follower looked every 500 ms, and held nothing back. It relied on the lead, which keeps a version only on a stream
that has been flowing for a while.

**Fix.** The follower tells the leader which view it has saved (`controller/followers.rs`), and a version expires only once every
follower has it. That goes for the tables of retired stages too. A plain `stop` lets the followers save first. The control store
says whether there are any, so a new leader keeps the versions too.

A follower needs only the right to watch, so it must not be able to block anything. It has 60 s for each version. A `stop`, or an
update that needs the room, waits for it for 5 s. A follower that hangs for longer can still lose contents, and then says so.

**Tests.** `tests/regressions/clients/test_followers.py`, and those in `controller/followers.rs`.

**Cost.** Protocol. For a minute after a follower is killed, or after a change of leader while there is one, the nodes keep versions
that output has passed, and a `stop` or an update that needs their room takes 5 s longer. Runs with no follower are as before.

**What was tried and failed.** Nothing.
