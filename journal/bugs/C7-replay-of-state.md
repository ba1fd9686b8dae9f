# C7: after one kill, the replay of state wedged the survivors, took several times their memory, or deadlocked

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on flow and memory.

With 1,500 states, both survivors of a kill stopped answering and reached over 1 GiB of their 256 MiB. With one state and a snapshot 18,000 frames back,
nodes of 96 MiB reached 148. With 50 states and 22,000 frames, the nodes went idle and output never resumed.

## Cause

A task asked for the carry of the unit before it, and so on back to the snapshot, all in one turn of the event loop. That made a request for each state of each unit,
and none was counted. Beyond 2^20 requests a node dropped further ones in silence, its own too, and an asker never sends a request twice on one link.

## Fix

A task that lies more than a *stretch* beyond the nearest carry does not ask for its own yet. The node works towards it, and each finished task moves the stretch on
(`node/work/replay.rs`). A stretch is as long as admission looks ahead, and shorter for a program with so many states that it would make over 4,096 requests.

A node never refuses a request of its own. It hangs up on a member whose request it has no room for, which then asks again or elsewhere (`node/serve.rs`).

## Tests

`tests/storage/test_replay_from_snapshot.py` and `test_replay_beyond_a_million_requests.py`, which failed before and pass now.
In the simulator, `a_replay_asks_no_more_at_once_for_being_longer`: without stretches, a node's 5,811 requests grew to 20,453 with a stream four times as long.
No test reaches the limit of 2^20 requests any more, so hanging up on a member has not been run.

## Cost

With over 2,000 states, a replay gathers its input only two units ahead.

## What was tried and failed

Nothing.

## Attacks

Simulator runs with guests, switches and faults in little memory, for [C25](C25-chain-starts-again.md), all ended with exact output if the program was accepted. The rest was only read: a new view reviews every deferred chain, so a rising floor strands none.
