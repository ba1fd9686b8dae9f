# C431: `retune up --etcd` refuses a cluster of which two members of etcd have lost their disks

Open, and not staged.

## Who found it

A reading of the manual and the journal at 572a65b0. It is what [C130](C130-two-empty-members-of-etcd.md) left.

## How it shows

`up` refuses such a folder. [The steps by hand](../../docs/operations.md#members-of-etcd) bring etcd back, but the third member may lack the last commits, and nodes that have seen those then refuse the controller.

## The cause

A commit needs only two members, so the two lost disks may have been the only ones with it.

## What was tried

No fix was tried. `up` could take the same word as those steps do. What only the lost disks had would have to come from the nodes.

## Tests

None. A third member that lacks the last commit was never staged, and `up` has no way to be given a person's word that a test could call.
