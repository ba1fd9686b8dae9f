# A check of the tuner

A slow processor hands its state over in an ordinary switch. A trial is judged by the two paces alone. Nodes are compared only where their slices are alike, and a relieved node is not taken to have got faster.

**The problem.** [Trials](tuner-trials.md) had been measured by their author alone, on six programs. Somebody else then ran those again, with nodes of a quarter of a core, read `why` for each miss,
and harmed clusters while they switched. Six more programs, [written independently](../bench/tuner/programs), were kept for the last build.

## What misled it

The comb on equal nodes reached 72% of the best frozen plan. Its first plan, on three nodes, delivered 35 MB/s. The tuner tried two nodes, got 20, and never went back. Four things combined.

| fault | how we knew | mend |
|---|---|---|
| The model took 16 lanes for half the cost of 8, as one wide vector against two narrow ones. But `tanh` is called for one lane at a time. | The stage took 70, 150, 200 and 280 ns a firing for 4, 8, 12 and 16 lanes. | Calls of mathematics are counted by the lane. |
| That guess was also used to compare nodes, so the node with 16 lanes seemed to be slow. | Its speed read 0.36 to 0.42, on equal nodes. | Slices whose guessed cost for a lane differs by a tenth are not used for that. |
| Under a quota, the node that had lost its shard ran its few tasks at full speed. | Its speed read 1.5 to 2.5. | [`stamina.rs`](../crates/tuner/src/model/stamina.rs) |
| The earlier plan was placed again for those false speeds. It came out with another team, of which its lesson said nothing, so it could not return. | `why` told of a loss of 44%, and then of another trial. | The plan that a trial interrupts is kept whole, and returns if its pace was better. |

With only the last two mends the comb reached 79%, and with all four 105%. Each is one run, and the others were not measured alone.
On the canceller, `why` once said that the plan delivered 112 MB/s and that "an earlier plan should deliver 102 MB/s, so it returns". An earlier plan must now beat the measured pace too.

Reading the quota from the control group would have been exact. We did not, since the benchmarks slow nodes by that very quota, and the tuner would then be told what it is meant to find out.

## Handing state over

[F54](bugs/F54-heavy-state-on-slowed-nodes.md) was the replay after slow owners had been given up. We first meant to have the stand-in copy the owner's newest carry. But mirrors do that already, if the pieces stay the same.
This is the p99 delay in seconds, in the model, for the worse of two seeds. One node of five is harmed. Each cell has giving up first, and handing over second.

| harm | search | whiten | sonar | predictor |
|---|---|---|---|---|
| processor at 0.05 | 0.38, 0.54 | 0.43, 0.49 | 0.96, 0.96 | 1.25, 0.95 |
| processor at 0.1 | 0.16, 0.16 | 0.19, 0.19 | 0.94, 0.74 | 1.12, 0.78 |
| processor at 0.25 | no switch | no switch | 0.57, 0.46 | 1.02, 0.64 |
| link at 0.005 of the load | 1.39, 3.07 | 1.77, 1.82 | 1.32, 2.70 | 1.53, 1.27 |
| link at 0.05 of the load | 1.29, 1.37 | 1.34, 1.67 | 1.37, 3.44 | 1.52, 1.18 |

So processors hand over, and links are still given up. Handing over for a link whose replay would be long made a third switch in one phase of the tuner's own model, and was dropped.

A node that has been given up comes back a second later, to be dealt input. That used to place the plan again, with or without it, in the middle of the replay. The plan now stays while all newcomers are slow.

## The control

- A run was dropped if any switch stalled for 500 ms, although the switch to the frozen plan stops the world. Now only a wrong output drops it.
- With a slowed node, the comb's "best" frozen plan ran at 3 MB/s, and the tuner seemed to reach 482% of it. One plan had crawled, and spoilt all after it. Each poor plan now gets a run of its own, and the best is 24.
  The comb with a slowed node, the strings, and the classifier on equal nodes were searched again that way. The other searches are the older ones, by a release build from before these mends.
- The frozen plan's second run was the yardstick. But a switch behind a backlog can take most of that run, which gave parts of 143% and 211%. The yardstick is now the greater of the two rates. That errs against the tuner when the machine is busier than it was during the search.
- Rows ran three or four at a time, each in a control group of its own with a high weight, on a machine with a load of 50 to 260. During the first round we lowered that weight to run tests, which starved about the last ten rows.

Of about 25 switches that the tuner made on equal nodes in the second round, three stalled output for 0.61 to 0.62 s: those of the classifier, the seismometers and the strings. The nodes were overloaded, and had a quarter of a core. That was not traced.

The canceller with a slowed node misses every time. The best plan splits it by polarisation, into 40 lanes twice. The tuner splits it by channel, into 32 and 48, because the model counts the 8 lanes that are left over from 40 as two whole vectors. We did not mend that.

## Slow nodes that move

Six nodes have a quarter of a core, and each pair in turn runs at a quarter of that for 15 s. A paused tuner routes round nodes that crawl, so the control was a build in which `keeps_slow_nodes` is always set.
Eight plans were timed with the first pair slow. The best, on all six nodes, then ran through the whole scenario in turn with the tuner, and one on four nodes did so once.

| MB/s | calm | the three slow phases | mean | switches |
|---|--:|---|--:|--:|
| tuner | 87 | 46, 42, 42 | 43.4 | 4 |
| | 90 | 47, 45, 46 | 45.8 | 4 |
| the same, while tests starved it | 66 | 27, 26, 11 | 21.1 | 12 |
| frozen on six nodes | 99 | 25, 27, 24 | 25.4 | 0 |
| | 96 | 25, 24, 25 | 24.5 | 0 |
| | 106 | 25, 27, 28 | 26.6 | 0 |
| frozen on four nodes | 19 | 9, 14, 45 | 22.6 | 0 |

The tuner acts about 1 s after each change, and carries what the frozen plan does on four sound nodes. So the moves are not what misses the target. Four nodes carry 47 MB/s where six carry 95, although the stage takes the same 0.8 cores.
The likely cause is that the state of 96 lanes, 74 kB, outgrows the first cache where that of 64 does not. Two narrower shards on each node might then give the factor of two. That was not tried.
With its usual 16 taps the predictor is not heavy on real processes: one node carried 80 MB/s, and moving data is most of the work.

## Harm during switches

Four nodes of 0.12 of a core and three controllers took a file of 3 GB flat out. Up to 2 s after each new epoch, a node was killed or paused, a controller was killed, a guest with state came and went, or the tuner was paused.
Seven runs of four programs met 39 such events in 15 minutes. The controller there was always the first, and not always the leader, so two more runs killed the leader itself 13 times.
Every output of the main programs matched `retune run`, no client failed, and no process panicked. The guests' outputs were not compared.
A trial whose leader dies is never judged, since the next leader knows no earlier plan. It then makes trials of its own.

## Noise

Heavy state (`sonar`) ran for ten minutes with a pause on each node about every 10 s. On six simulated nodes at 66 MB/s there was no switch, in three seeds.
On four real ones at 35 MB/s there was one, when other work had taken two nodes down to 0.24 and 0.47. It fell behind and was undone, and delay reached 21 s. We did not repeat that on a quiet machine.
