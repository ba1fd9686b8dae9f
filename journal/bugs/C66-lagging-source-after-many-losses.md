# C66: on the smallest disks, a lagging source finds no room after many nodes are lost

## Status

Open. Nothing acknowledged is lost, and no output is wrong. The stream goes on once nodes are added.
[C30](C30-lagging-source-on-full-disks.md) foresaw it under Cost, but it had not been staged.

## How it showed

In the simulator, eight nodes of ten are lost at once, and one of two sources pauses for 5 s. The disks are the least on which two nodes can run the program.
When that source resumes, both nodes refuse its oldest block for good. `status` names the source and the lost nodes, but not the full disks.

## Cause

A node leaves room for its share of the input that the program needs at once. That share goes by the nodes in service, and provides for the loss of one.
The eight were marked down only after 6.5 s. Until then the two that were left kept shares that suit ten nodes, and gave the rest of their disks to the other source's later blocks.
Those are acknowledged, and have no third copy, so none may be freed.

## Tests

`blocks_that_come_before_lost_nodes_are_marked_down_leave_room_for_a_source_that_lags`, in the simulator's `room`, is marked. It also shows that two new nodes end the stall.

## What was tried

Nothing was built. Every node could keep room for all the input that is needed at once, and not only for its share. But large clusters are accepted on disks that are smaller than that, and they would then take one frame at a time.
