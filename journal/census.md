# The census

2027-01-10. The leader always looks for what the run needs, each missing thing has its own time, and giving up concerns input and never a node.

## The problem

Independent tests of 572a65b0 found thirteen bugs in [lost input](lost-input.md), with three causes.

- Surveys ran only while the view listed suspects, so a loss that came to light later was never named ([C453](bugs/C453-late-report-hides-a-loss.md), [C454](bugs/C454-lost-snapshot-never-named.md)).
- One timer went by the nodes, and not by the input ([B447](bugs/B447-given-up-too-soon.md)).
- A wait was ended by condemning nodes ([B448](bugs/B448-giving-up-expelled-nodes.md), [B417](bugs/B417-readable-blocks-given-up.md), [C457](bugs/C457-doubts-outlast-a-give-up.md)).

## The census

Surveys follow one another for as long as there is a run. A thing is *present* if a node shows it, *missing* once two surveys in a row have not found it, and *unknown* while a node has yet to report.
The things are blocks, the snapshot and tables. The word of an absent node and the end of a lost source count as things too, so that the wait of a source has the same kind of timer.
`give-up` and the timer each take two fresh surveys, and act in the tick in which the second ends.

| how long to rest | against it |
|---|---|
| 49 times as long as the survey took | one node that pauses for 3 s would put the next survey off by minutes |
| a fixed time | at 1,000 nodes, or behind a deep backlog, the cost has no bound |
| **ten heartbeats for each page of 262,144 blocks** | a loss with no sign at all is named later in a large cluster |

By that rule the census adds a tenth to the heartbeats that the leader gets. This is counted, and was not measured on a large cluster. With suspects, a fresh miss or a `give-up`, it hurries.

## Giving up concerns input, and never a node

Expulsion guarded against one thing. A node believes its own word that a block is replicated over any adoption, since a hostile source could otherwise overrule acknowledged input.
So a node that a scan had passed over would have served its old blocks beside the successor's.

| | against it |
|---|---|
| Let an expelled node rejoin once it has dropped the run's blocks | kept input is still lost, and so are the last copies of other slices |
| Have a returning node forget that its blocks are replicated, as a restart does | copies that are on their way carry that word too |
| **Mark the adoption, and trim that word wherever it is read** | one more look-up for each block that is served |

The leader marks an adoption only if nodes were passed over or two disks had no proof, so a source cannot ask for it.
The doubts of such nodes end once repair is done and nothing that output needs is missing. The record of the source's end outlasts them.

`forget --accept-loss` stays as it was documented: it ends the wait for one node, and gives no input up. To make it a `give-up` would have widened a destructive command under scripts that use it.
