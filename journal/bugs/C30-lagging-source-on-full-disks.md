# C30: with state and too few disks left, a lagging source held ingress

## Status

Fixed. It was G5. The output that came was exact.

## How it showed

Who first found it is not recorded. The review of a789985 took it from [the entry on headroom](../headroom.md).

One of two sources of an `accumulate` ran to the limit of ingress, on six disks of 16 MiB. Four nodes were drained, and the other two filled up with copies. Then the second source began.
Output stopped at token 288 of 4,000 in each run, and status said that a disk's allowance was used up. With `copy` in place of `accumulate`, all came.

## Cause

With state the floor moves a whole interval of snapshots at a time, and the late source's part of one interval is larger than [the headroom](../headroom.md).

## Fix

Input that is far from the floor now leaves room for the node's share of all the input that the program needs at once (`node/headroom.rs`).
The share goes by the nodes that serve, so it grows as the cluster shrinks, before the copies come. [C37](C37-restarts-on-the-smallest-disks.md) has since widened this rule. And the floor can always move by 16 frames ([F7](F7-stop-at-each-snapshot.md)).

## Tests

`tests/storage/test_lagging_source.py`.

## Cost

On a cluster that has shrunk, more of the backlog stays single while a source lags. Near a full disk, each offer of a far block costs a pass over the near ones.

A node does not free far input that it took before the cluster shrank. So if that alone leaves less than its new share, a lagging source can still wait for a new node.
That takes the loss of several nodes, and disks that are not much larger than the least.

## What was tried and failed

Nothing.

## Attacks

Only read. A node's share of the near input goes by the size of its disk, and not by what tables and snapshots leave of it.
So where those fill most of a small disk among large ones, the shares add up to less than two copies. That matters only after the cluster has shrunk, as under Cost. Since C37 the share goes by what is left.
