# Measured stages, and trials

Nodes time each kernel. A slice's cost follows its vectors. A cluster that falls behind tries plans that the model is unsure of, and keeps what delivers most.

**The problem.** On a user's adaptive canceller, three healthy nodes fell behind for 40 s with no switch, although two could carry the load. The model took 12 channels
to cost three quarters of 16, when they cost half as much again. It learnt one correction for a whole piece, so it could not tell which stage was dear.
And it switched only on its own forecast, so a wrong model was never put right.

## Costs

| choice | what happened |
|---|---|
| **Read the clock around each batch, and divide the task's processor time by that** | It needs no system call. A kernel that shares its tiles has each helper's time added, or it would look cheaper on a larger node. |
| A better guess for written stages | Not built. By the count of instructions, the canceller and the ranks were rated at a fifth or a sixth of what timing gives, and the comb at 1.6 times. No constant suits them all. |
| **Time a written stage before it runs** | `retune plan` went from 122 to 758 MB/s for the canceller on three cores, where three busy half cores carried 250. A guest is timed only if it would be refused. |

The first plan is still chosen by the guesses, so that it does not depend on a timing.

## Vectors

A written stage takes one pass for each 16 lanes, one for each 4 that are left, and one for each lane after that. Placement tries each grain up to 16, and takes the quickest slowest slice.
By itself that took the user's 2 × 32 lanes from 12 + 12 + 8 channels to 16 + 8 + 8. Three threads then used 3.3 s of processor time where one used 3.0; the user had seen it double.

At first any piece could drop members that way. A small corner turn then put its whole first piece on one node, which is no corner turn, and a slow link under that node went unnoticed for 27 s.
Only pieces with state may now shrink.

We also let a narrow slice without state seem cheaper for each lane, since its vectors run across firings. The ranks' 37 lanes were then split by sensor in the first plan, which carried 90 MB/s where `dealt` carried 125.
The tuner did not mend that, because the same error made `dealt` look hopeless. Such a slice now never counts as cheaper than its share.

## When to try

| rule | what happened in the model of a cluster |
|---|---|
| Try whenever the backlog has not shrunk for 4 s, and doubt the model by 2, 1.41, 1.19 and so on | With an exact model and a lasting overload it made seven switches in 40 s, nearly all for a forecast of +0%. |
| Doubt it by its worst error so far | A change of the nodes during a switch counted as an error, and trials began again in every phase. |
| **Doubt it by its last error, on the nodes as they then were** | One trial, and then none while forecasts hold. |
| Wait 10 s, and then 20 s, if the cluster had been keeping up | In the recording `pauses`, one node after another is 40% slower, and heavy state is behind for over 20 s. Both waits ended in a trial that could not help. |
| Wait less if the plan's modelled rate has fallen | The same. The model sees slow nodes anyway, so a blind trial adds nothing. |
| **Wait 6 s if the work has grown, and otherwise a minute** | No switch on any recording. That recording is 75 s long, so it does not show that a minute is enough. |

A plan that is wholly dealt has no work to balance. On 200 machines it delivers far less than the model says whenever sources are late, and every other plan then looks hopeful.
So it is left alone unless tasks queue for cores.

A lesson used to be kept for each structure, with a list of failures that expired by the clock. It is now kept for each plan, as the part of the modelled rate that it delivered.
A plan that has lost thus returns only if the model says that the nodes now favour it.

Two mistakes showed in the model. An earlier plan was rated on the nodes' dependable speeds, and the present one on their present speeds, so noise always favoured going back.
And an earlier plan, placed again on other nodes, could come out as the present one, to which the tuner then returned every 5 s.

## The control

`bench/tuner/against_frozen.py` runs every structure for 3 s, then the neighbours of the best, and then three finalists for 8 s.

- Plans take turns in one run. A loop that was cut into pieces ran at 0.2 MB/s, and the best plan, which came next, read 0.4. Plans that follow a poor one now run again.
- Other work moved one plan's rate from 246 to 217 MB/s between two runs, and another's from 123 to 89 within a run. So the best frozen plan runs again straight after the tuner's, and that figure is the yardstick.
- With each node under a quota, the less busy of two equal nodes can seem twice as quick. That handicaps the tuner, but whole cores were not to be had.

## Runs

These are parts of the best frozen plan, on equal nodes and with one slowed, with half a core each. The last runs gave 93% and 92% for the canceller, 114% twice for the ranks, 148% and 111% for the comb,
99% and 201% for the bands, 84% and 106% for the ladder, and 100% and 99% for the grid. [A later check](tuner-check.md) replaced them in the manual. These came before.

| program | new splits, but the old tuner | with trials |
|---|---|---|
| canceller | 88%, 86% | 102%, 101% |
| ranks | not run | **72%,** 97%, before the mend above |
| comb | 109%, 113%, against a search that had lost its best plan | |
| bands | 77%, not run | |
| ladder | 76%, 124% | 118%, 116% |
| grid | 116%, 76% | |

The first column was judged against the search's own figure, from a minute earlier, so it is noisier still. The old tuner's `capacity` was 6% under to 81% over what was then delivered, and over a quarter off in five of those nine runs.

With the real protocols in virtual time, heavy state on six nodes at half load made no switch in ten minutes of heavy-tailed pauses, in the one seed that was run.

We meant to compare the tuner with a frozen plan under slow nodes that move. But a paused plan is placed again without a node that crawls, so it made as many switches as the tuner, and is no control.
For the same reason some of the search's plans with a slowed node were not quite frozen.
