# The tuner against frozen plans

2027-01-05. Links are rated over busy time, nodes are compared only on like tasks, and a plan with state is cut where its slowest shard stands.
The tuner asks what stands in a plan's way before it chooses. Its control is the best of some thousands of frozen plans.

**The problem.** When a third of the processors slowed down, the tuner held 65 to 79% of the best plan, against a target of 85%. Its control was four
plans, three of them on the wrong nodes. We ran the phases with every status recorded, and traced each lost second and each wrong blame.

All figures are from 12 nodes of half a core, two runs side by side on 18 cores of a machine whose other cores were busy.
[The tuner's page](../docs/tuner.md#how-well-it-does) has the results.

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

## Still open

- The monitor's best plan fuses everything, and is refused while `levels` runs over 350 ms ahead of `bursts`. Flat out, that is most of the time.
  In one run a chance came during warm-up, and in another only after 146 s. Serving the lagging output first for a moment would open the way.
- Our first runs gave each node 750 MB of disk, less than the scenario says. At 1.4 GB/s the quick nodes then held more than an even share of the window,
  and the dealer sent 130 frames in a row to the four slow ones. Output fell to a twentieth for 2 to 5 s, a dozen times in a run. The figures are for 2 GB,
  from before the dealer made such nodes spares ([C32](bugs/C32-small-disks-and-slow-nodes.md)).
