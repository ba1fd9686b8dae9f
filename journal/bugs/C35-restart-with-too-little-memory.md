# C35: a node that restarts with too little memory, before it is missed, goes beyond it

## If every node is too small

At first, if *every* node of the plan came back with too little, they ran it all the same and went beyond `--memory` for good.
From cluster version 30 each of them checks the plan itself, and lets its tasks wait if it does not fit. A smaller plan then takes over without waiting for the old one to finish.
If none fits, output waits and `why` names the memory that is needed. The two tests `test_if_all_nodes_restart_...` in `tests/memory/test_small_node.py` show both.

An independent test at 681fc6dd restarted four nodes with too little memory, and then added a large one. Output still waited in 3 runs of 3, and in 4 of 7 a node of 64 MiB peaked at up to 166 MiB.
Both take nodes that come back one after another, so that the first is left out of the plan before the others are known to have shrunk.
A node outside the plan counted as large enough if it had as much memory as any node in it, even one that had itself shrunk.
So the planner never tried without that first node, and after a switch the node ran tasks without checking that they fit.
Now a node that has shrunk is no measure for others. The two tests `test_a_small_node_that_was_left_out_earlier_...` stage that order.

## How it showed

Found by an attack on the fix of [C16](C16-node-too-small.md).

A node of the standard chain, with 128 MiB of weights, was killed and at once started again with `--memory 64MiB`. It reached 125 MiB, and `why` said nothing of it.

## Cause

Plans are made again only when nodes come or go, and this one never left the plan. A node that the plan counts on builds all its kernels.
By reading, it is no newcomer either, so no later plan fits until it is drained or stopped.

## Fix

- The roster notes when a node comes back with less memory (`Member::shrunk`). Until a plan is known to fit it, the node is *spared* that plan's tasks (`View::is_spared`):
  nobody asks it, not even as a stand-in, it sets aside requests from older views, and it builds no kernels that exceed its budget. It still holds and serves blocks.
- The controller plans again at once, as for a lost node. If the present plan fits, the node goes back to work. If not, there is another plan, with the node or without it.
  A plan that was being made from the old figures is dropped.
- A newcomer that is left out, and is smaller than every node in use, is spared too. As a frame's third candidate it could run a task, which C16 had missed.
- The buffers that a node touches in advance are at most its budget. They were three quarters of `--memory`, with the process on top.

## Tests

`test_a_node_that_restarts_with_too_little_memory_stays_within_it` in `tests/memory/test_small_node.py` reached 88 MiB without the fix. It now also demands a decision, and output.
`crates/sim/tests/main/shrunk.rs` has one and two nodes that are too small, one that still has enough, and all four with less.
If the roster does not note a shrunk node, the first two fail, and so do those with a switch and with a new leader. The third fails if a node is never put back to work, and the fourth if the last nodes are spared too.
The test with a cluster of two passed with each of these off, so it is an attack that held, and guards no fix.
No test shows the newcomer as a candidate.

## Cost

The view has one more field for each node, so the protocol's version and the control store's format have changed.
A node that restarts with less memory, but with enough, gets no tasks until the controller has checked the plan.

## What was tried and failed

Nothing.

## Attacks

In the simulator a node shrinks at three steps of a switch, while the leader changes, and in a cluster of two whose other node then goes away. All held, and are in `shrunk.rs`.

The cluster test failed once in about twenty runs on overloaded cores: the node was missed before it was back, so the decision had other words. It now accepts either, and a second reader found its checks of memory and output unchanged.

One corner was found by reading, and mended. If all of a shard's own nodes are out, its stand-in can be spared *after* it was chosen. It sets the request aside and
still answers pings, so the asker would have waited until one of the shard's nodes was back. `Puller::reroute` now routes such a request again, as `a_stand_in_that_is_spared_...` in `pull/mod.rs` shows. That test fails without the mend.
A second reader found no way round it. All that can spare a node is in the roster or the plans, and a change of either has every request looked at again.

By reading, a spared node is put back to work only by a new view. If the last other node of the plan dies while no controller leads, output waits for a controller.
