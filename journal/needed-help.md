# Help counts only if it was needed

The old plan is the control of a paired trial. A new plan is blamed only for the time by which its answer follows the old plan's.

## The problem

[The guard](guard.md) undid sound plans ([F53](bugs/F53-a-sound-link-is-blamed.md)). It counted every race that the old plan won, and cancelled the loser, so it never learned by how much.
But after late input or a pause both plans can start at the same moment, and the nodes put the old one first.
Timers also ended the guard after two or three rare frames ([E32](bugs/E32-rare-frames-on-slow-links.md)).

## The design

- **The loser is timed.** Its request stays for 350 ms, and the reader holds back its confirmation meanwhile. Help was needed only if no answer comes, or if delay has grown by a second.
- **A stall under both plans cancels one relapse.** This and the above replace the longer wait after each relapse, the usual gap, and the excuses that went by it.
- **Only frames end the guard.** The verdict comes within 10 s, but a reader that has not seen enough goes on, and can still have the plan undone.
- **Pace is judged against the mean input,** and only with a second of backlog. Force excuses a lack of cores, but not a plan that is far behind while they are idle.
- **An undo is a switch too.** It waits while it would tie a reader to lagging state.

## Figures

All are from the simulator. The rules were measured together, and not one by one.

| case | before | after |
|---|---|---|
| A node pauses for 0.3 to 0.9 s every 1.3 s, 40 seeds | 8 of 166 undone | 0 of 167 |
| A source does so | 0 of 160 | 0 of 160 |
| Switches at 115% load, 48 seeds | not run | 0 of 1,200 undone |
| A plan that overloads the links of 24 model nodes | gaps of 421 to 558 ms | 320 to 569 ms |
| 2,000 fresh seeds without faults, from 69,000,000 | not run | no stall; 5,726 kept, none undone |

The second row shows that the simulator did not reproduce the case of 200 machines, so that is inferred. The first row was measured before the rule on delay was added. The third was before the undo's wait, and with a wider margin for an old plan whose nodes are all at work.

## What failed

- Timing the loser alone kept plans that carried a fifth to a third of the load. Their answers were evenly slow, so each race was close. Hence the rules on delay and on idle cores.
- Holding the usual pace at the old plan's during the probation made gaps longer: 753 and 451 ms, for 383 and 320. It was never committed.
- Rates over 2 s err by about 8%, so an old plan at 115% load sometimes seemed to have room, and a new one with 85% of its pace was undone. Queues for the cores were a poor sign of that. Every node being at work is a better one.

## What is left

A bad plan still adds up to 5 s of delay, since the old one makes only one unit after each relapse. A deadline for every token, which moves at a bounded rate, would let it serve at nearly full speed.
