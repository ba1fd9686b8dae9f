# The tuner against frozen plans

2027-01-05. Links are rated over busy time, nodes are compared only on like tasks, and a plan with state is cut where its slowest shard stands.
The tuner asks what stands in a plan's way before it chooses. Its control is the best of some thousands of frozen plans.

**The problem.** When a third of the processors slowed down, the tuner held 65 to 79% of the best plan, against a target of 85%. Its control was four
plans, three of them on the wrong nodes. We ran the phases with every status recorded, and traced each lost second and each wrong blame.

All figures are from 12 nodes of half a core, two runs side by side on 18 cores of a machine whose other cores were busy.
The results are [below](#measured).

## What held it back

| what we saw | cause | cure |
|---|---|---|
| Output stayed low for 3 s after the switch. | The cut lay past the *fastest* shard, so the slow ones had a second of work left, at a fifth of the speed. | The cut goes by what state has delivered in order. Now 1 to 1.5 s. |
| A sound node was rated at 0.14 for the rest of a run. | It had once had a slice of 8 lanes, and was compared with nodes that had 32. | Only tasks of like size are compared, and a few count for little. |
| The monitor delivered 900 MB/s with scarce links, and now 1,300. | A position took 230 ns in slices of 32 lanes, 450 in 24, and 1,700 in 8. | An innermost axis is cut only between vectors. |
| Sound links read 50 to 1,300 MB/s, and were blamed. | The estimate covered one frame, and two low samples were repeated until they were believed. | A high quantile over a quarter of a second of busy time. They read 400 to 2,000. |
| A link cut to 5.6 MB/s was never named. | Its blocks outlasted their grants, and such blocks were not timed. | They are. |
| The monitor stayed at 170 MB/s for a whole phase, and never switched in the run. | The best plan tied a punctual output to lagging state. It was refused each time, and nothing else was tried. | The search leaves out what the controller would refuse. |
| With small frames on crowded cores, state was moved seven times in 150 s. | A node with state is busier, so it receives later, and its link looked slow. | A difference must cost a frame 20 ms, or output must be behind. |

The wait for a fall to be believed was 2 s, on top of the ski rental rule, which already guards against short falls. A large fall now counts once it moves the median.

## Options that we left

- **A window of half a second for links.** A capped node is soon dealt almost nothing, so four caps were seen over 4 to 10 s, and took two switches.
- **Believing one slow frame.** It would name a capped link sooner when frames are long. But one paused source makes just such a frame.
- **Ignoring transfers while tasks are queued,** as BBR ignores those that the sender limits. Tasks also queue in bursts behind a capped link, which could then go unseen. We did not build it.
- **A hard limit of 85% on work that is divided in advance.** A plan just under the limit then tied with a dealt one, and reached 81% of it under noise in the model.
  The loss now grows smoothly with that part of a node's load, and the same case reaches 93%.

## The control

Every sensible structure is placed for each phase, and with six weights for each third of the nodes. That gives 5,581 plans for the heavy search and 3,362 for the monitor.
The model draws up a short list, at the usual price of traffic and at three times that, and the list is run.

Finer weights mattered. With only "all, half or nothing", the tuner was 1.81 times the best frozen plan in the model. The best one gives most state to the nodes
whose links will be scarce and a little to all others, and the ratio is 1.54.

We first let all listed plans take turns in one run. A bad plan left its backlog to the next, so some good plans read zero, which flattered the tuner.
A plan that is to be judged over all phases now has a run of its own.

## Measured

In the *phases* scenario a third of the links become scarce, then another third of the processors, and then the third that holds the
state slows down, for a minute each. Its programs are [the search chain with heavy state](../programs/heavy-search.toml) and
[a branching graph with three rates](../programs/monitor.toml). The load is flat out, every output is checked, and each figure is one run.
There were 12 nodes of half a core, on a machine whose other cores were busy. All these runs are from before [the fixes](cost-of-fixes.md).

| | target | heavy search | monitor |
|---|---|---|---|
| MB/s in the three phases | | 276, 237, 239; 270, 235, 237; 234, 166, 201 | 1,293, 1,196, 1,246; 601, 664, 966; 1,328, 847, 1,080 |
| Against the best frozen plan, in the worst phase | 1.3 times | 1.8; 1.8; 1.3 | 3.6; 1.8; 2.5 |
| The same, in the mean of the phases | 1.3 times | 1.45; 1.43; **1.16** | **1.24; 0.74; 1.08** |
| Against the best plan for each phase | 85% | 94, 89, 88; 92, 89, 87; **80, 63, 74** | 89, 92, **83; 41, 51, 64;** 92, **65, 72** |
| Switches in each phase | 2 | 1, 1, 1 in every run | 1, 1, 1; 2, 1, 2; 1, 1, 1 |

The two third runs ran side by side, chose much the same plans as the first, and slowed down together. We suspect other work on the machine, but did not trace it.

A steady input is limited by the worst phase, so that row is the one for a sustained rate. But delay is not held under 2 s through a change:
at 160 MB/s, which is 1.25 times the best frozen plan, the heavy search had a p99 of 2.2 s with a change every 24 s.

The frozen plans are the model's short list of 5,581 and 3,362. They were timed in turn, and only three or four leaders of each program had runs of
their own. With each plan's better figure for each phase, the heavy search's mean would be 1.24, 1.22 and 0.99.

The other cases had an eighth of a core for each node, on cores that were crowded with other work.

| case | target | real processes | in a model |
|---|---|---|---|
| Every link is scarce | predicted within 20% | +1% in three runs | within 10% |
| One link is capped, and one loses packets | only those are blamed | only the capped one, after 14 to 27 s, in three runs | so it was, for two capped links |
| A node runs for 5% of every 0.2, 1 or 5 s, at a light load | always named | in every status and in `why`, in nine runs | |
| The chosen plan against the named layouts | never rated lower | none of 51 cases was | none of 60 random graphs was |
| Noise, for every shipped program and long integrations | no switch after warm-up | 60 s each at half load: **one in 19 runs,** when other work held a node to 0.19 for 3 s | none in 5 minutes each |
| Random slow processors and scarce links, for eight programs | 85%, in 2 switches | not run | in all of 128 phases |
| A new plan cannot carry the load | undone | not seen | undone, also when it is only 6% short |

What limits it:

- **Under overload, the best plan can be out of reach.** If one output has run ahead of another that waits for state, fusing the two would stall the
  first. The tuner then takes the best plan that keeps them apart. That is the likely cause of the monitor's second run.
- **A change costs 3 to 6 s** of low output, most of it in seeing the change.
- **The model leaves out waiting.** Where processors are the limit, "can carry" was mostly up to a fifth too high, and once by half.
- **Starved processors look like slow links.** When other work overloaded the cluster, up to a ninth of the nodes at a time were blamed for sound links.
- **Under a quota, a node with little to do seems quick,** so busy ones can be named as slow beside it.
- **Heavy state follows lasting differences.** On a recording of crowded cores, where nodes are a third slower for many seconds, the heavy
  search moved its state 4 times in 185 s. The standard and the search chain made no switch there.

## Still open

- The monitor's best plan fuses everything, and is refused while `levels` runs over 350 ms ahead of `bursts`. Flat out, that is most of the time.
  In one run a chance came during warm-up, and in another only after 146 s. Serving the lagging output first for a moment would open the way.
- Our first runs gave each node 750 MB of disk, less than the scenario says. At 1.4 GB/s the quick nodes then held more than an even share of the window,
  and the dealer sent 130 frames in a row to the four slow ones. Output fell to a twentieth for 2 to 5 s, a dozen times in a run. The figures are for 2 GB,
  from before the dealer made such nodes spares ([C32](bugs/C32-small-disks-and-slow-nodes.md)).
