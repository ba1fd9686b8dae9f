# Rehearsals

**Superseded** by [the guard](guard.md), which has replaced rehearsals.

2027-01-08. A rehearsal has replaced [the forecast and the trial](switch.md) of a switch.

## The problem

A new plan was committed first and tried afterwards, so readers paid for a bad one. An earlier probe in the scale model had gaps of 774 to 1,544 ms under three plans that the links could not carry,
and the trial passed them all. The forecast that should keep such plans out [refused every corner turn on 24 machines](trial-on-24-machines.md).

## The design

Once the nodes have prepared a proposed plan, the leader gives it a cut. No stored type changes. Readers then ask that plan for their whole window as a *shadow*, while their live requests stand.
A shadow gets only idle cores, and one part at a time of a link. The floor is held for it, within a quarter of the disks' spare room. There are three verdicts.

| the shadow | what follows |
|---|---|
| stayed within 150 ms of every reader for 0.7 s, with no trend, and no node found it late for two frames a node | The plan is committed at the same cut. Its tasks and requests become live in place, with no message. |
| had no room, or answered steadily later, but the times that nodes measured for its tasks fit the load | It is committed at a new cut, and the old plan bridges until its first answer. |
| overloads its cores, fills a link, keeps falling behind, or answers over 600 ms later | It is withdrawn. |

Only the nodes' reports can withdraw a plan. That closes [D13](bugs/D13-lying-reader-calls-switches-off.md). The tuner is told of a withdrawal, and proposes its next best structure.

## Options for a busy cluster

| option | verdict |
|---|---|
| Time the shadow's tasks, and then cut over with a bridge | **Chosen.** It is the same with state and without. It gives no bound by construction, and it keeps the fallback's pacing. |
| Hand units over in eighths, each rehearsed first | Not built. A chain of state cannot skip units, and a step in delay would recur at every moved unit. |
| Ask the old plan later and later, before the commit | Not built. Snapshots, unread state and trailing readers go on driving the old plan, so the shadow would still starve. |

## Figures

These are single runs of the first draft (dccb38f5), which had no [mirrors](mirrors.md). They were not timed against the old switch, and no change was measured alone.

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

- **A shadow asked without end for an output that had been removed,** because its units were empty. One test grew to 68 GB. The loop now stops there.
- **A node sees a lag only to within a heartbeat.** Comparing two rounds of 1.5 s let `fetched` on 600 MB/s through, and so did three. A plan that waits for a link is now allowed only 350 ms, and that one is withdrawn.
- **Both simulators misjudged shadows.** In one, a task that was overtaken ran on at full speed. In the scale model it could not be overtaken at all. Both are mended.
- **Without the forecast, frames of a second on one core stalled for 500 to 660 ms,** in 10 of 16 seeds. A bridge does not cover such a step, so the measured step is limited to 600 ms.
- A sound plan was withdrawn at 50% load, because no node was crowded at the moment of the verdict. The sum of both plans' loads now counts too.

## What the old tests found

Each row is one change, with the test of the simulator that showed the need for it. No old test was eased. One new test was, after it had failed: `a_new_leader_withdraws_a_shadow_and_the_switch_is_begun_again` first demanded six promotions, and now demands one with state and one without.

| what went wrong | change | before | after |
|---|---|---|---|
| A slow owner of state never reached the shadow's cut, so nothing was timed, and its heir could not mirror it until the rehearsal had timed out | Shards that only move, beside a plan at its limit, are committed at once | delay 10.5 s | under 2.5 s |
| A switch to the same plan ran a shadow | A plan whose tasks are all unchanged is judged by the live times | 6.9% more work | under 0.5% |
| Four frames were on time by luck, since three of their nodes held the input. The plan then stalled on its slow links | It must be on time for two frames a node, up to 16 frames or 5 s | stalls of 0.8 and 1 s | the tests of slow links pass |
| A shadow's shards counted towards the cost of the live plan's whole frames. One node then seemed 15% quicker, and was dealt three frames of five | Such shadows leave a known cost alone | stall 526 ms in one of 40 seeds | none over 500 ms |
| Nodes that were just full had neither an idle moment nor a backlog, so they never timed the shadow | After 3 s it gets its turns anyway | one of 400 sound switches refused | none |
| A plan without its stragglers failed its rehearsal, and was refused after 3 s although they might still have got ready | That counts as a failed attempt, and the next waits 20 s for them | refused at once | refused after a minute, as before |

On real links of 1 MB/s with a frame every 2 s, `fetched` was committed and stalled for 2.2 s. A round now spans two frames. That plan is then withdrawn, with a stall of 40 ms.
Refusing it unrehearsed, by the links' measured rate, was tried and taken out. It never fired there, probably because so few frames had given no rate yet.

Two more were made together with those, and were not measured alone. A shadow of state starts 0.5 s ahead of the quickest shard, and not 3 s. And a node that is stopped for most of the time counts its stops,
since the outside check had a plan take over that gave half of the state to such a node.

## The finished switch

Each row is one run. None was timed against the old switch in turn.

| case | outcome |
|---|---|
| simulator, 200 switches in a row, with state and without, at 70% load and at 115% | All 800 were made, and none stalled for over 500 ms. |
| the four cases of the model of 24 nodes | The three bad plans were withdrawn, and the sound one was committed. No gap was over 300 ms. |
| the drift model, `slow-pairs.toml` with `sonar`, four seeds | The mean p99 delay at 66 MB/s is 1.15 s, where it [was 1.13](slow-nodes.md). Flat out it delivers 83.5 MB/s, where it was 86. |
| four real nodes at 16 MB/s, `scenarios/short/switches.toml` with a switch every 2 s | Of 193 shadows 181 kept up, 10 were bridged, and 2 were withdrawn. One gap was 1.0 s, and the next longest 0.43. |
| the same with state | Of 194 shadows 187 kept up, 6 were bridged, and 1 was withdrawn. The longest gap was 0.58 s. |
| the planted bug, which promotes a shadow that has not kept up | It stalls 4 of 24 seeds. |

The two real runs shared four cores with each other and with much other work, and their outputs come 0.13 s apart. Both were stopped early, so their outputs were not checked.
The three plans that were withdrawn were sound, and had trailed by 0.7 to 1.5 s. Neither that nor the gap of 1.0 s was traced. The other run had a gap of 0.5 s in the same second.

## Left

- A shadow that is crowded out cannot show that it would fill a link, and nothing calls a switch off after its commit. The tuner can still go back to the earlier structure.
- On a busy cluster the bound comes from the bridge's pacing, and not by construction. [E11](bugs/E11-overload-with-state.md) stays open.
- One part of a shadow's answer is 1 MiB, so on a link of a few MB/s it can still hold input up.
- On a simulated network with heavy-tailed delays, an `unfused` plan of five pieces trailed by 950 ms and was withdrawn, although its cores had room.
- A sound plan can be withdrawn on cores that other processes crowd.
- The rounds of preparation are still there.
- 160 crowded processes and the model of 1,000 nodes were not run.
