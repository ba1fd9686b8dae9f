# E11: near or beyond a plan's limit, a program with state stalls for a little over 500 ms

## Status

Open, but rarer. No answer is wrong, and nothing is lost.

## How it showed

In the simulator, random plans for a loop at 125% load stalled for 0.53 to 0.68 s in 6 of 120 seeds. With two readers at 81% load, the one that was ahead stalled for 0.53 to 0.68 s in 4 of 60.
On real processes, `beams` of a large `search` stalls for 0.6 s while `peaks` catches up.

## Cause

Four were traced.

1. A unit that needs several units of a chain fills only as fast as that chain goes. Plans were judged by the rate of the input, which under overload is higher.
2. While one reader caught up, each task of the reader ahead had to earn its turn, at a quarter of a core. An output that needs several in a row waited for each.
3. As the floor passed a frame its deal was forgotten, and its task went to other nodes. The new first holder waited 0.8 s for a bidder that was no longer asked.
4. A long task of a snapshot's replay goes out of turn, between two live tasks as long. The replay is needed because state that nobody reads advances only for a snapshot.

## Fix

1. Behind a backlog, units are judged by the plan's own rate, and cut to a frame if they would fill too slowly (`controller/stalls.rs`).
2. What the foremost reader's next output needs goes first, for half a core at most. A reader's short task waits for no more than 250 ms of other work (`node/work/running.rs`).
3. A bidder that is no longer a candidate is forgotten (`node/work/takeover.rs`).

The fourth has no cure. Unread state could be kept up with the readers, so that no snapshot needs a replay. That was not tried.

## Tests

`switches_of_a_loop_under_overload_do_not_stall` (`crates/sim/tests/main/state.rs`) is marked as open: one of its 120 seeds stalls for 557 ms, and was not traced.
Under other timings none stalled, or one for 503 ms by the fourth cause. The 60 seeds with two readers pass, but up to 3 of 60 further ones stalled for 0.55 to 0.64 s.

`tests/regressions/state/test_large_state.py` is marked as open too. `beams` stalled for 0.6 to 2 s in five runs, but on a machine so busy that the control stalled for 1.2 s with no switch.
On quiet cores it failed in two runs of two, with stalls of 2.2 s (`peaks`) and 1.35 s (`beams`), while its control had 0.23 and 0.19 s. So the stall is real. It was not traced, and those runs had only the fixes of the first three causes.

## Cost

A reader that is catching up gets as little as half of a core, where it got three quarters. Under overload, more plans have their spans cut to a frame.

## What was tried and failed

With no limit on the foremost reader's share, it kept a slow node from the other reader for a second.
