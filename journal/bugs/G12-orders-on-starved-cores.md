# G12: on cores that other work starves, `add` and `drain` took over 25 s

## Status

Fixed. Orders now slow down about as much as output does. A build that has begun at the lowest priority keeps it, even if other work arrives in the middle.

## How it showed

Found by [the outside check](../promise-check.md).

Once each in [the outside check](../promise-check.md#after-the-fixes-of-groups-c-to-f), seeds 6300002 and 9612036, at a load of 250 to 430 on 32 cores. Plans stayed proposed for 10 to 20 s.

It was staged with four nodes and ten or twelve busy loops on one core, all in one session. The thread that builds kernels waited 4.1 s for the 4 ms that a `drain` needed of it, and 9.7 s for the 31 ms of a `submit`.

## Cause

- That thread had a niceness of 12, to spare the workers. Beside ten other threads that is 0.7% of a core.
- A node's threads waited on `crossbeam` channels, which yield four times before they sleep. On a shared core each yield costs a whole turn, and a message cannot wake a thread that is not asleep.
  So every hand-over to the preparer, a worker, the writer or the reader could wait for four turns.

## Fix

- The preparer has the workers' priority, unless they have been at work in the last half minute and got over a fifth of a core each (`node/src/preparer.rs`).
- The standard library's channels, which sleep at once, replace the others.

On that stage a `switch`, an `add` and a `drain` took 0.2, 0.6 and 1.0 s, against 0.6 to 1.7, 1.7 to 3.6 and 2.2 to 4.5 s. A `submit` with large tables took 3.6 s against 12.8.

## Tests

`it_steps_back_only_for_workers_that_get_their_cores` and `a_worker_that_waits_sleeps_without_yielding_first`, in the crate `node`. Each was seen to fail without its half of the fix.
The stage is no test, since its verdict is a time on a starved core. It had no input flowing. The two seeds of the outside check were not run again.

## Cost

A thread for each build. On a node whose workers get under a fifth of a core, a build takes up to half of that, where it took a sixth.

## What was tried and failed

Nothing. The channels alone left a `drain` waiting 0.9 s for 4 ms of work.

## Attacks

- **Broken and mended.** The preparer forgot the workers after 2 to 4 s of rest, which a slow stream gives a node between any two tasks. A long build would then have halved the speed of the next task, in a switch. It now remembers them for 30 s.
  This was found by reading, and is in the unit test, which fails without the mend. It was not staged on a cluster.
- That mend was read in turn. The workers' totals only grow, so no difference can underflow. But the memory can be stale: if other work arrives while a node rests, a build in the next 30 s still steps back.
  That is left so, as it only slows one order. It was not staged.
- Only read, and held: each of the former bounded channels carried one message, so no send ever blocked. A worker drops the queue's lock before it runs a job. A panic in a build still ends the process.
  [E1](E1-slow-check-of-a-guest.md) is not back, since programs are checked on a thread that this did not touch.

## The submit of 8 s

A test once failed because a `submit` took 8.4 s, beside the simulator's sweeps. That was not staged, and niceness is an unlikely cause: `retune up` gives each node a session, and Linux shares cores among sessions first.
Four busy loops on four cores made such a `submit` only a quarter longer. Five sixths of its time is the first touch of 36 MB for each core, at over 2 s a gigabyte in a virtual machine that is quiet.
A node does that on purpose, before any input comes. The test no longer allows a fixed time, and the sweeps no longer run beside it.
