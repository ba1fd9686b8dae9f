# C66: on the smallest disks, a lagging source finds no room after many nodes are lost

## Status

Open. Nothing acknowledged is lost, and no output is wrong. The stream goes on once nodes are added.

## How it showed

In the simulator, eight nodes of ten are lost at once, and one of two sources pauses for 5 s. The disks are the least on which two nodes can run the program.
When that source resumes, both nodes refuse its oldest block for good.

## Cause

A node leaves room for its share of the input that the program needs at once. That share goes by the nodes in service, and provides for the loss of one.
The eight were marked down only after 6.5 s. Until then the two that were left kept shares that suit ten nodes, and gave the rest of their disks to the other source's later blocks.
Those are acknowledged, and have no third copy, so none may be freed.

## Tests

In the simulator's `room`, `blocks_that_come_before_lost_nodes_are_marked_down_leave_room_for_a_source_that_lags` is marked.

## What was tried

Input that the floor does not need yet was made to leave more room for the frames that it does need, and that are not acknowledged. The table counts the seeds that stalled.
The first column is the case above, under four timings. The second has ten programs on twelve nodes, of which only as many are left as can carry each.

| a later block leaves room for | two nodes left, of 64 | two to five left, of 80 |
|---|--:|--:|
| the node's share of those frames, as before | 64 | 42 |
| the rest of each frame that the node has a part of | 10 | not run |
| all of those frames | 0 | 0 |
| all if the node can hold all that is needed at once, and else the rest of its own | 0 | 2 |

The last was built, and undone. It left so much of the disks unused that three tests of full disks failed, in both of two runs, and one of them is about repair.
The third would hold every source within a few frames of a silent one wherever a node's disk is smaller than those frames, as in a large cluster, and a gateway cannot wait. That is by argument, and was not measured.
A node does not watch all others, so it cannot go by the nodes that are heard.
