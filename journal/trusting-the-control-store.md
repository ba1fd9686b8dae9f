# Trusting the control store

The control store was believed as it stood. It could be [lost](bugs/B48-the-loss-of-the-controllers-folder.md),
[damaged](bugs/A73-one-flipped-bit-in-one-member.md) or [old](bugs/A74-nodes-follow-a-control-store-that.md).
The options that lost were judged by reasoning. None was built or timed.

## A second copy of the embedded store

| option | verdict |
|---|---|
| Nodes store the view | A reply would have to wait for nodes' disks, and a new controller for a quorum of nodes. That is a second consensus protocol. |
| Two files with sequence numbers | d8f0b98b may write the first file during an upgrade, and would not raise the number. |
| **Two files, ordered by the views' own histories** | Chosen. It needs no new format, and tells an old copy from a foreign one. |

If neither history continues the other, the controller refuses to start. Each may have served clients, and only a person knows which the nodes belong to.
A copy that cannot be written does not stop commits, or the mirror would double the ways to stop a run. `status` names it.
So either copy may be the newer, and a start waits for one that hangs. Going on without it after 10 s was tried, and lost a commit.

A copy that was left behind cannot record that, so one copy alone does not show that it is current.

| option, if the other copy fails at a start | verdict |
|---|---|
| Lead from the one that is left | Built first. It was [B75](bugs/B75-leading-from-the-older-copy.md). |
| Wait for the other, or for a person | One dead disk would stop the run. A disk that is not mounted gives no error at all. |
| Note the last commit in shared memory | A reboot loses the note, and that is when disks fail to come back. |
| **Listen to the nodes before leading** | Chosen. Each already names its newest commit when it asks to join, so the protocol is unchanged. |

## Checksums in etcd

A checksum inside each record would be unreadable to d8f0b98b, and would miss a lost record. So one key beside the records seals them all.
A record with a later revision than the seal shows that an earlier release has committed since. Then two members must agree, if there are three.

## Members that disagree

Each member judges a transaction's condition by its own database, so a damaged head splits them for good.

| option | verdict |
|---|---|
| Read every commit back from a majority | It adds a round trip to each. If the condition is a value that is never reused, damage can only make a member refuse. So only the election needs a second member's word. |
| Remove the damaged member, and let it rejoin | It takes away a vote, and cannot be done while another member is down. That one then copies the damage when it returns. |
| **Repair it in place, from the leader's memory** | Chosen. A transaction whose condition is the damaged head applies only there. That member's revisions stay behind, so it is compacted by its own count. |

A controller of d8f0b98b compares revisions, so have a member whose head was repaired rejoin before going back to that release.
Nothing scrubs while no controller leads, so a member that is about to rejoin repairs the others from a sound one ([B76](bugs/B76-restarts-spread-damage-in-etcd.md)).
It cannot just wait for a leader: without it, two members with different heads elect none.

## A bounded history of terms

| option | verdict |
|---|---|
| Keep every term | A crash loop adds about a megabyte a day, and a commit must fit in etcd. |
| Nodes remember a refusal | It misses the nodes that were down during the crash loop. |
| Refuse every head older than the list | A minute of crash loop while the nodes are down would shut all of them out. |
| Tombstones, with unseen terms forgotten first | Built first. One node that stayed made every term seen, and 400 restarts shut out the two that were away. |
| **The same, keeping the terms near each process's bookmark** | Chosen. The encoding is unchanged, and nodes of d8f0b98b judge it rightly. |
