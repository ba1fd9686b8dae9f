# Handover notes

## The problem

A gateway that hears a sender contradict the layout refuses that sender. Its successors must know that, since many senders describe themselves only once.
The refusal was in the gateway's folder, in its linked standbys, and by omission in the slice's record, which only a leader can write. So a successor on another machine could misread the sender ([A130](bugs/A130-a-refusal-while-no-controller-runs.md)).

## The options

Only the last was built.

| option | why not |
|---|---|
| Put the refusal into the flags of the samples' blocks | There may be no block: a change of layout usually comes while the whole array is silent, and refused packets do not move the stream. And the last blocks may be released before a successor starts, unless flags are held back, and every fill, feed and close carries the refusal on |
| Trust a recorded socket only if its last stored stretch is real | One lost packet before a kill would cost a sound sender for good. After a silence, the last stretch of a refused one is real |
| Distrust the record if the leader has changed since the last gateway ended | A kill of both is far more common than a change of layout. It does nothing for `--layout` |
| Trust a socket only while some gateway has listened without a break | It is the only rule that is sound against every fault. But spead2's default sender would not outlive a restart of its gateway, which the release's manual promises |
| Nodes keep the refusal in memory, and pass it to the next leader | A restart of the nodes in the same outage loses it |
| Nodes keep the amended record until a successor commits it | It must be ordered against marks that are on their way, and the record has only sockets that fit |
| **Nodes store the list of refusals, as a note of the slice's source** | Chosen |

## The design

A source may leave a *handover note*. It sends that to every node until each has synced it, and again to any that is new or has restarted. A node stores it as a block, and keeps the newest until the run ends.
The answer to a recovery scan carries it, so it is found whenever an acknowledged block would be, and opening a source takes no further round trip. Nodes do not look into it.

A gateway's note has the same bytes as its file of refusals, and its successor takes both as it takes a linked gateway's verdicts. So the decoder has not changed. A gateway that has never refused a sender leaves no note.

The manual ends a refusal by deleting that file. To a successor, that looks like another folder. So a hidden file beside it has the version of the newest verdict, and a folder with only that one ends the refusals up to that version.

## What no design can tell apart

A gateway is killed at time `T`, and a sender announces a new layout a second later, to nobody. Or the gateway is cut off from all other machines at `T`, hears that announcement, and then dies with its disk.
Every other machine has heard the same in both cases. So has it in a third, where the sender changes nothing. Either all such senders are believed, or none outlives a restart, which is the fourth option above.
The manual therefore states that a refusal must have reached the nodes, a standby or the successor's folder. It leaves the gateway within 50 ms. Senders that repeat their descriptors, and a standby, close that gap.

## Measured

In the gateway's simulation, successors that get only the record misread a sender within the first 100 seeds, and with the note in none of 600.
