# A switch changes one part at a time

All figures are in simulated time, from the seeded simulator or from the model of a large cluster, whose costs are guesses. None is from real processes.
Each change was measured by switching it off alone in one build, unless the text says otherwise.

## The problem

- A job named its epoch, so moving one shard made every request and task again. A rehearsal would have doubled all the work, and not only that shard's.
- State was handed over only at the cut, which lies beyond the quickest shard. The tuner moves state because its owner is slow, so the slowest node had to work off its whole backlog first.
- A piece with state takes part in every frame, and each frame is on another node. A new owner in a large cluster met a cold path with nearly every unit.

## Links are opened first

A node that runs every unit of a piece opens a link to every node when its plan is proposed, within its budget of 100 dials a second. The leader waits for that.

The model had 1,000 nodes at 48 frames a second, and moved all shards of a running baseline. The first packet on an idle path was up to 2 s late. Each row is one run:

```
cargo run -p retune-sim --example scale -- --nodes 1000 --sources 4 --frames 48 --seconds 25 \
  --program crates/sim/programs/baseline.toml --layouts dealt,moved --cold 2000
```

| | longest gap | worst delay |
|---|--:|--:|
| no switch | 26 ms | 19 ms |
| before | about 1 s | 10.8 s, and rising |
| links opened first | 670 ms | 2.2 s |
| and their first pings not timed | 48 ms | 41 ms |

The second row passed at 300 nodes, and we nearly stopped there. At 1,000, the slow first pings made the node think that the cluster was overloaded, so it dialled more slowly than the leader would wait.

It costs a slower switch: the budget allows 1,000 links in about 10 s. Keeping the links alive took the whole cluster from 4,300 to 5,100 pings a second.
Stand-ins open no links ahead, so the loss of an owner still meets cold paths.

## An heir mirrors a late owner

Once a value from state that is to move is late, each request for such a value also goes to the heir, as a shadow. The first unanswered request lies at the owner's newest carry, so the heir borrows just that.
No position has to be agreed, and each shard moves by itself. Whoever gets the heir's answer first asks only the heir from then on.

In `a_slow_owner_need_not_reach_the_cut`, one of five nodes slows down twentyfold, and a second later its shards are to move. The worst delay of 32 seeds:

| | worst delay | all work |
|---|--:|--:|
| handover at the cut | 19.6 s | 409.7 s |
| mirror | 6.5 s | 410.5 s |
| mirror whose own requests are hedged (a later build) | 1.4 s | |

In the second row, the mirror needed a task without state from the slow node, where a shadow never got a core.

What we decided against, on paper:

- **Mirroring every move.** State that is on time gains nothing, and a handover doubles no work.
- **Mirroring for a plan that is only proposed.** If it is withdrawn, readers are left ahead of the owner, which is a stall.
- **Mirroring at live priority from the start.** Under overload every shard is late, and all would be computed twice.

A wrong guess: in little memory, shadow tasks ran up to 160 units behind their node's chain, and we took them for an owner's replay of a borrowed carry. Two ways of refusing such a replay changed no count at all, and were taken out.
Requests that only a snapshot or unread state waits for now start no mirror.

There is no mirror if the new plan fuses the state with other stages or gives it another span. In 15 of 16 seeds, a switch to a freshly made layout without the slow node gained nothing.
Nor is there one for the part of a slice that stays on its node, so an owner that keeps a narrower slice still computes its wide one up to the cut.
The old owner also goes on following the readers up to the cut, at a snapshot's priority.

## Unchanged tasks are one job

We meant to name a job by a hash of what it computes. But lanes, priorities, usage and retirement all go by the order of epochs, and a task must know under which plan to ask for its needs.
A stored epoch of birth would have left an "older plan" on every node for ever. So an unchanged task bears the epoch of the plan in charge of its position, which everybody can derive from the view. At a commit both ends rename it, with no message.

A task counts as unchanged only if all that it draws on is too. Otherwise nobody would ask the changed piece for anything during a rehearsal.
A process that misses the whole life of a plan could name a job differently from its node for good. So a node now says when it drops a request, which is then sent again.

At 70% load, 72 switches to the same plan cost 1.5 s of extra work in 474 s, where they cost 5.8 s. That was measured without rehearsals.

## Fewer replays in little memory

These came from the traces of [C25](bugs/C25-chain-starts-again.md) and [E11](bugs/E11-overload-with-state.md), and are recorded there. We had hoped that mirrors would close both. None of the traced cases was about moving state.

## Other checks

Four programs made 200 moves in a row each, two at 70% of the cores' capacity and two at 125%, and none stalled for over 500 ms. Three of them had a growing backlog, since their chains could not use all the cores. The longest stall was not recorded.
The planted bug, which stops the owner without asking the heir, breaks 13 of 16 seeds. Two others broke none: asking an heir for the owner's whole slice, and not renaming a running task. So neither of their tests seems to split a slice among heirs or to rename a running task.
