# Rehearsals

2027-01-08. **Not finished.** Shadow requests and tasks are in the product. The rehearsal that uses them is built on the branch `rehearse`, where three switch tests still fail.
Until it is merged, a switch has [its forecast and its trial](switch.md).

## The problem

A new plan is committed first and tried afterwards, so readers pay for a bad one. An earlier probe in the scale model had gaps of 774 to 1,544 ms under three plans that the links could not carry,
and the trial passed them all. The forecast that should keep such plans out [refused every corner turn on 24 machines](trial-on-24-machines.md).

## The design

Once the nodes have prepared a proposed plan, the leader gives it a cut. No stored type changes. Readers then ask that plan for their whole window as a *shadow*, while their live requests stand.
A shadow gets only idle cores, and one part at a time of a link. The floor is held for it, within a quarter of the disks' spare room. There are three verdicts.

| the shadow | what follows |
|---|---|
| stayed within 150 ms of every reader for 0.7 s, with no trend | The plan is committed at the same cut. Its tasks and requests become live in place, with no message. |
| had no room, or answered steadily later, but the times that nodes measured for its tasks fit the load | It is committed at a new cut, and the old plan bridges until its first answer. |
| overloads its cores, fills a link, keeps falling behind, or answers over 600 ms later | It is withdrawn. |

Only the nodes' reports can withdraw a plan. On the branch, the test of [D13](bugs/D13-lying-reader-calls-switches-off.md) therefore passes.

## Options for a busy cluster

| option | verdict |
|---|---|
| Time the shadow's tasks, and then cut over with a bridge | **Chosen.** It is the same with state and without. It gives no bound by construction, and it keeps the fallback's pacing. |
| Hand units over in eighths, each rehearsed first | Not built. A chain of state cannot skip units, and a step in delay would recur at every moved unit. |
| Ask the old plan later and later, before the commit | Not built. Snapshots, unread state and trailing readers go on driving the old plan, so the shadow would still starve. |

## Figures

These are single runs of the branch, from before its last changes. They were not timed against the old switch, and no change was measured alone.

| case | outcome | worst, ms |
|---|---|--:|
| simulator, 4 nodes at 25% load, 12 programs | 72 of 72 shadows kept up | stall 88 |
| at 70% load, 200 switches with state and 200 without | 399 made, none by keeping up | stall 184 |
| the same at 115%, behind a backlog | 399 made | stall 349 |
| model of 24 nodes, `fetched` on links of 280 MB/s | withdrawn | gap 40 |
| `corner-turn` on 280 MB/s | withdrawn | gap 42, or 223 with four cores a node |
| `fetched` on 600 MB/s | **committed**, though it should be withdrawn | gaps of 506 and 320 |
| `held-turn` on 1,250 MB/s | committed | gaps of 132 and 210 |
| six real processes, a corner turn on links of 45 MB/s, on crowded cores | withdrawn | stall 345, over the whole run |

Once the forecast of load no longer judged rehearsed switches, all 400 were made in both cases, with no stall over 500 ms.

## What failed

- **A shadow asked without end for an output that had been removed,** because its units were empty. One test grew to 68 GB. The loop now stops there, but the tests of amendments have not been run to their end since.
- **A node sees a lag only to within a heartbeat.** Comparing two rounds of 1.5 s let `fetched` on 600 MB/s through, and so did three. The branch now allows a plan that waits for a link only 350 ms, which is unconfirmed.
- **Both simulators misjudged shadows.** In one, a task that was overtaken ran on at full speed. In the scale model it could not be overtaken at all. The branch mends both.
- **Without the forecast, frames of a second on one core stalled for 500 to 660 ms,** in 10 of 16 seeds. A bridge does not cover such a step, so the measured step is limited to 600 ms.
- A sound plan was withdrawn at 50% load, because no node was crowded at the moment of the verdict. The sum of both plans' loads now counts too.

## Left

- `stepping` stalls for 505 ms in seed 30 and 517 in seed 131. In both traces a frame queued on a busy node while others had no live work. A likely cause is that a shadow's progress
  is counted as the live task's, so its node bids too well. The branch has a fix for that, which has not been run.
- `readers_apart` stalls for 545 ms in seed 3. No shadow ran during that gap, and it resembles [E11](bugs/E11-overload-with-state.md).
- The Python tests, 160 crowded processes and the model of 1,000 nodes were not run.
- The rounds of preparation are still there, and the tuner is not told the verdict.
