# B28: input that came while a host was out stayed on one host, and `status` was all clear

## Status

Fixed. It is a case that the fix of [B5](B5-one-host.md) missed.

## How it showed

Found by an independent tester of the operator's tools.

Two hosts had three nodes each. One host was rebooted, or drained, or only added later, and input was acknowledged meanwhile. It came back with room, but got no blocks, and `status` counted no single copy.
The operator then replaced the disks of the other host, as the manual allows. All 204,800 acknowledged tokens were lost, against P18 and P22.

## Cause

A frame's candidates were looked for on another host only in the next 24 places of its ring. A ring that was made while a host was out has none of its nodes, so all three candidates stayed on one host for good.
Repair and the count of single copies both go by the candidates, and took that for a cluster of one host. A host with a very small share of the ring had the same effect.

Two smaller gaps were found by reading. Two holders on one host were not counted if neither was a candidate. And `status` could show a host as up before the other nodes had heard of it, and counted again.

## Fix

- The candidates are on one host only if all serving nodes are (`view/placement.rs`).
- Any holder counts a copy whose partner is needlessly on its own host (`node/repair.rs`).
- A node is stale until it has reported under the present roster, and not only under that of the last loss (`controller/status.rs`).

## Tests

`test_input_that_came_while_a_host_was_out_spreads_to_it_before_status_is_clear` (`tests/storage/test_hosts.py`). Both cases failed without the fix. It loses the host as soon as `status` allows.
The unit tests are `a_host_that_the_ring_lacks_has_a_candidate_of_every_frame_and_its_nodes_share_them` and `a_block_on_one_host_is_single_although_neither_holder_is_a_candidate`.

## Cost

A host that returns gets a copy of the whole backlog, and `status` counts single copies until then, or while that host has no room. Nodes are stale for a heartbeat after any change of the roster.
Where all nodes are on one host, finding a frame's candidates now looks at every node. That was not timed.

## What was tried and failed

Nothing.

## Attacks

By an independent tester, on real processes.
The script that first showed the bug passes in all four cases. Eighteen runs under load, on two or three hosts of equal or very unequal size, had hosts rebooted, paused and drained and the controller restarted; a whole host was wiped 36 times as soon as `status` allowed, and all output was exact.
Beside a host that was far too small, the blocks that did not fit were counted as single, and a loss, a drain and reading went on as before; the five nodes then used about a tenth of a core at rest.
The new regression test also passed twice on one core beside eight busy loops.
