# Going on without a whole host

When the rule is waived has [since changed](two-hosts.md).

## The problem

An independent tester killed both nodes of one of three hosts. No source could restart after that, and no standby could take over ([C61](bugs/C61-lost-host-stops-sources.md)).
A new source must hear from a holder of every block that was ever acknowledged. Any two nodes could acknowledge one, so it could do without only one node.
Sources will soon share machines with nodes, and then one death both restarts a source and takes nodes away.

## The options

| option | verdict |
|---|---|
| Count hosts in the scan, since blocks nearly always go to two hosts | Unsafe. A spare on the same host counted whenever the other host was slow, full or away. It is now a planted bug. |
| Always demand two hosts | A cluster on one machine could not run, and the survivor of two hosts would stop for good. With hosts of four nodes and one, the death of that one node would stop input. |
| Ask the survivors afterwards whether every block has a copy among them | They cannot know of a block that only the lost host had. |
| Demand two hosts by a committed rule, which the controller can waive for one host | Chosen. |

Only the last was built. The others fail by argument, so they have no figures.

## The design

The view has a new section, `spread`, with one of three states for each node:

- **Waived.** A copy on the same host counts. This is the default, so a store of format 9, which lacks the section, is read as promising nothing.
- **Required.** Only a copy on another host counts: at the source, in a recovery scan, in repair, and when a third copy is freed. All of them ask `View::may_pair`.
- **Verified.** Every node of the host has since reported that its older blocks have such a copy too.

`Coverage` spares one node, or any verified nodes of one host. The recovery scan, the inventory poll (and so `stop`, fills, removals and ends), the clearing of doubts, `forget` and `status` all use it.
Juries already outlived a host. A source's witnesses are now chosen across hosts in the same way, since a poll may miss a whole host.

Each change also gives the roster a new version. Receipts carry that version, so no new fence was needed. A source with an old view can count only receipts that were signed under the old rule,
and those blocks are the "older" ones that their holders must report on. A node that restarts under another host goes back to Required.

A waiver names one host. A single switch for the cluster would undo the gain on two hosts: when b dies, a needs a waiver, and if that covered b too, the standby could no longer do without b.
For the same reason a host that has gone quiet is never waived.

The first design left repair's idea of a second copy alone, and added a second report, by which the controller demoted nodes whenever a doubt or a drain ended. Working through it showed a hole: two holders that are no
candidates could both hand a block to a node of their own host which had reported already. One test for every pair closed that, and needed less code. Its price is that repair can be held up by the rule, so nodes may ask for a waiver too.

The format of the control store rose to 10 although 9 is read unchanged. The older release would ignore the section, acknowledge blocks on one host, and leave a record that says otherwise.

## What it costs

A source that reaches only one host now needs a controller. That cannot be avoided: if it went on alone, a standby on the other side of a partition could not safely do so too.
Where the loss of a single node would leave one host, the rule is waived beforehand, so one node's death still needs no controller.

## How long a takeover takes

The table has the longest simulated time from the start of a standby's source, at the instant of the machine's death, until it may send. Half of the seeds have sources with only the right to feed.
A real standby first takes 0.2 to 0.5 s to notice, going by its constants.

At first a node dropped a scan by an incarnation that it had not heard of yet, and the source asked again after 500 ms. Now the node keeps the scan until its next view.

| hosts and nodes | seeds | processes killed: dropped, kept | power lost: dropped, kept |
|---|--:|---|---|
| 3 of 2 | 6 | 0.73 s, 0.32 s | 0.79 s, 0.71 s |
| 3 of 3 | 6 | 0.78 s, 0.77 s | 1.24 s, 0.81 s |
| 3 of 4 | 6 | 1.25 s, 0.58 s | 0.78 s, 0.52 s |
| 2 of 2 | 8 | 0.69 s, 0.69 s | 1.85 s, 1.69 s |

These seeds have long tails on every message and commit. After a later change shifted their timing, one took 1.45 s, of which 1.3 s passed between two commits before its source could open.
So the table shows the gain only roughly.

On two hosts the standby must also wait for the waiver, which comes once the other host has missed four heartbeats.

## A crash beside a restart

[C34](bugs/C34-one-crash-and-a-restart.md) proves that no fix is complete. Three parts of it could be mended.

1. **Nodes of one host** are one loss, whether they died or restarted. The same mends [C29](bugs/C29-damaged-block-and-dead-node.md) within a host.
2. **A process that restarts can prove its disk.** The proof assumed that nothing outlives a node but its disk. The kernel's memory does, so after each sync the store writes the end of its journal to a file in `/dev/shm`.
   The next process compares that with what it recovers, and names its predecessor when it joins. A hash of the labels would not do, since freed blocks may reappear after a crash.
   Nor would the file's inode and times, which a snapshot of the block device restores too.
3. **Doubts no longer outlast their cause.** They lasted until the floor had passed the limit of ingress, which may be minutes ahead. Once every source has reported under the new roster, the limit falls to what they had sent.
   A source that is no member may lie, so the last frame that any juror voted for bounds it too.

A source that exits in good order could also commit that it writes no more. That would have passed C34's first test, and helped no gateway, so it was left out.
A reboot beside a dead node of another host is still open, as is C29 across hosts.

## Checks

The simulator now puts each source and consumer on one of the nodes' machines. One fault kills a machine, takes its power or cuts it off, and starts standbys that send other bytes. Another moves a node to another machine.
With each new roster, the observer checks that no acknowledged block has been only on nodes that the view says can be spared together.
The simulator models only the witness's verdict. The file itself has the store's tests, and those with real processes.

A sweep of 2,500 fresh seeds on four to six nodes, in which 2,759 machines failed beside the usual faults, broke no promise.
Two older tests with fixed seeds stopped meeting their cases. One met its case again once a node's state was set in the commit that lets it join. The other had expelled a node only by chance, and now also has a script that does so by design.
