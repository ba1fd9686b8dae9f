# The first switch: a ramp and a cushion

Replaced on 2027-01-04 by [a switch that holds nothing back](switch.md). The ramp, the cushion, paces and overtaking
are gone. This is the record of what they cured and what they only hid.

## The problem

Change the plan under load, with state and with a backlog, and never stall output for 500 ms.

Asking by name ([state-by-name.md](state-by-name.md)) makes a switch correct with no barrier, and we expected that to
make it smooth as well. In the simulator and at small shapes it did. At full size it did not, for seven reasons that
have nothing to do with the handover. Four come from one fact: a standard frame keeps a core for 170 to 800 ms.

## 1. The new plan answers later

The corner turn spreads a frame over twelve cores, and the dealt plan gives it to one. Going from the first to the
second, delay steps up by nearly a frame's time, and a step in delay is a gap in the output. No handover can avoid it.

So the controller forecasts the step from the cost model, corrected by the measured tasks, and commits a *ramp* with
the cut. Consumers let delay rise by some 80 ms for each unit before the cut. The forecast is only an upper bound: the
climb ends when the new plan's first output arrives. For two seconds more, delay may fall only slowly, so what is
left in hand covers the new plan's uneven start. Steps under 80 ms get no ramp. Commit a668a2b has none.

## 2. A short task waits behind a long one

A node ran one task on each core, to its end. So the 2 ms task of a stateful stage, or the old plan's last shard,
waited for a whole frame of *younger* work, and every later output waited with it. We saw it because the search chain
stalled for 0.4 to 0.8 s with no switch at all, where the standard chain stalled for 0.2 to 0.5.

Now such a task *overtakes*: it runs at once on one more thread, at a higher priority (`node/work/overtaking.rs`).
Stopping the long task and resuming it would have needed tasks that can be suspended; the kernel's scheduler does that for nothing.

| longest stall in a switch, ms | neither | ramp | ramp and overtaking |
|---|--:|--:|--:|
| search chain, 20 switches, machine A | | 908 | 353 |
| 64 MB of state, 6 switches, machine B | 1,579 | 1,157 | 218 |

The first figure of the second row is at 80 MB/s and the others at 60. The ramp was not measured alone with overtaking in place.

## 3. A backlog comes out in bursts

With four saturated cores and ingress on them too, frames finish together. The dealt plan had gaps of up to 740 ms
with no switch near, and two of ten switches happened to contain one of over 500. Behind a backlog a little more
delay costs nothing, so there consumers keep the last half second's outputs in hand (`playout.rs`).
The longest stall went from 542 to 217 ms, and the first output of the new plan came after 1.6 s in place of 1.1.

At first each output was simply held for up to half a second. On 16 real machines with full links, `fetched` then
delivered 48 frames at a time, 1.2 to 2.0 s apart, and that was the stall. Now an output stays in hand until another has
come half a second later, and while none comes they are doled out, one every 250 ms. At that run's 30 frames a second
this bridges 3.7 s for the same delay. On 16 machines the longest stall then fell from 1.97 s to 230 ms. That is smoothing and no more:
in the worst second `fetched` delivered 268 MB/s of the 2 GB/s that came in.

## 4. State that lags could not catch up

With 64 MB of state at 100 MB/s, `peaks` fell behind `beams` after a few switches and never came back: stalls of 37 s.
Each task was charged for the carry that it takes and gives, so only two or three could ask ahead. What they needed
had been evicted, and was computed again two at a time, at half the input's rate. And each switch retired the plan
under the reader, which began again from the snapshot. Keeping that plan was not enough (24 s). With the carry also
counted once for each shard, the longest stall was 472 ms. Spaced carries and turns among subscriptions came in the
same build, so their part in that is not known.

## 5. Nodes misjudged their own pace

With all of that in place, 33 of 100 switches to `dealt` still stalled for over 500 ms on the AVX2 machine. We blamed
other work on the machine, then the forecast, then kernels and fresh memory. Printing each output's delay around each
cut showed that none of the long gaps was *at* a cut. They came three to five units later, when the ramp had been let go,
and the trace of tasks had two frames queued on one node each time.

- A node kept one average for how long a holder's task takes. Under `held-turn` that is 150 to 250 ms, and under `dealt`
  700. So a node that had just begun a frame thought that it was about to finish, and claimed the next as well. The
  average is now kept for each kind of task, and so is what nodes tell each other (`node/work/pace.rs`).
- Each plan has slightly different shares, and a new placement began anywhere in its ring. One node got three frames out of four.
  The new ring is now turned to begin with the nodes that have waited longest (`Placements::append`).

These are 24 switches, two thirds of them between `held-turn` and `dealt`, on machine B with `RETUNE_KERNELS=avx2` at 520 MB/s:

| | longest stall, ms | worst rise in delay, ms |
|---|--:|--:|
| before | 943 | 1,381 |
| the pace of whichever kind ran last, and no ramp | 976 | 951 |
| a pace for each kind, and no ramp | 515 | 489 |
| with a ramp high enough for a whole second frame | 216 | 1,091 |
| with a lower one, which ends when the new plan answers | 231 | 1,016 |

All but the first have the turned ring. The second row failed because idle nodes still quoted the old plan's pace, and
stole from those that had begun. In the third the stragglers are gone, and only the step remains. The forecast was half
again as high as that step, so the ramp is now 0.7 of it, and allows for a second frame only where one takes over 800 ms.

## 6. Any unit may be late

The promise was still broken now and then: by 589 and 652 ms on a crowded machine, by 0.60 to 0.68 s on twelve machines near their capacity, and by
503 ms with large state. These gaps had no common place. Some lay past a cut that had no ramp, and some before any cut, while nodes built kernels.
A forecast cannot cover what has no pattern, so we stopped looking for causes.

From the proposal until a second after the old plan has retired, consumers now keep a *cushion* of 150 ms, by the same means as behind a backlog.
It needs no word from the controller. Each output in hand bridges 250 ms. A stream too slow to have two outputs in hand holds each punctual one for 250 ms.

| 40 switches at 900 MB/s, on machine B under a load of 70, one run each | stall, median and worst | rise in delay, median and worst |
|---|--:|--:|
| no cushion | 107, 435 | 112, 457 |
| cushion | 180, 243 | 197, 823 |

**The cushion makes the median worse and the worst better.** We took the promise over the aim. It hides no lateness, which shows in full as
a rise in delay. We did not keep it on between switches, where it would add to every output's delay.

## 7. With nothing to spare

The tuner's surveys switch among odd plans at full stretch, and still showed gaps of seconds. We made the worst pair into
`switches/overloaded`: quarter cores, little memory, a quarter more input than they can compute. Here we did look for causes, and traces of tasks had four.

- **A build evicted the old plan's work.** A node set a whole table aside while it built kernels, long after builds had come to read 16 MB at a time.
- **So did the new plan's first tasks,** since every lane had an equal share. The old plan now keeps what the new does not use, and a new task that does not fit waits for it, 2 s at most.
- **The new plan's first units were stolen over and over.** Until one task of a kind has finished, a running one looks the longer the further it has got,
  while an idle node quotes no time at all. One unit was begun three times, and one node fetched another's input ten times in 1.3 s. Neither is done now.
- **Only shards could overtake,** so the old plan's tasks for holders waited behind units four times as long.

The cushion also grows to that of a backlog as output trails or the disks fill, and is counted in outputs as well as in time. Before, the first late arrival spent all of it.

| six switches at 520 MB/s, one run each | longest stall with 375 MB a node | with 750 MB |
|---|--:|--:|
| the cushion of section 6 alone | 3,541 ms | 481 ms |
| all of the above | 240 ms | 243 ms |

We did not measure the changes one by one, because of **a wrong turn.** For a quarter of an hour's trials we used `flat-out`, whose sources stay a second ahead
of the *output*. So a cushion starves its input, and a plan with longer units lets in a flood. We took both for the cluster's doing. Under that load the final code still had
gaps of 1.6 and 1.9 s, which touched 3 of 24 switches. In one, output had caught up with the input. The other was not traced. Only sources that go by the clock can judge a stall.

**A cushion has costs of its own,** and we met two: it filled a consumer's small buffer, and it kept small disks full, since what is in hand is not confirmed.
Either made output crawl. It now takes at most half of the one and a sixth of the other.

## Memory

With 64 MB of state a node peaked at 1.34 times its peak under one plan, because 512 MB of weights lay beside the
kernel that was being built from them. They are now arranged 16 MB at a time (`Recipe::arrange`).

The compiler let a plan have a node's whole allowance, where the node itself plans with three quarters. So it accepted an
`unfused` plan of 1.7 GiB for a node of 2 GB. It now uses the node's figure, and for that program finds shorter units, of 1.17 GiB.
A switch is refused, with the node and the sizes, if the old plan's kernels would not fit beside the new plan.

That sum has a set of workers' buffers for each old kernel, though a worker has one for all, and it refuses `large-state-layouts` its switches to `unfused` by 2%.
**Counting the buffers once was a mistake** (71cf594, since undone). The first run then made all 20 switches within 1,803 MB, with stalls of up to 0.92 s. Four more, on a machine that other
benchmarks shared, peaked at 1,889 to 2,479 MB of the 2,000 allowed, and stalled for seconds: builds outlasted the controller's patience, and plan followed plan. The slack was needed.

## Figures

Machine A is a quiet 32-core AMD EPYC with AVX2 only. B is a 32-core Xeon with AVX-512; in the first seven rows, other benchmarks and builds had the cores that these did not.
Data folders are in memory, and every output was checked. `bench/switches.sh` has each scenario. On B the corner turn sustains 1,584 MB/s, and 1,108 is 70% of that.

| switches | commit | MB/s | stall, median and worst | rise in delay, median and worst |
|---|---|--:|--:|--:|
| 200 in one run | 9988523 | 1,108 | 183, **254** | 234, 1,989 |
| the same, before section 7 | 314da62 | 1,108 | 192, 223 | 224, 670 |
| 20 with state | 314da62 | 1,108 | 195, 214 | 166, 496 |
| 20 with 64 MB of state | 9988523 | 101 | 257, 277 | 467, 838 |
| 10 behind 23 GB of backlog, on 4 nodes; the new plan's first output within 1.65 s | 9988523 | 713 | 235, 238 | 23, 160 |
| 12 in `overloaded` | 9988523 | 520 | 253, 529 | 2,027, 5,402 |
| 20 by stop, drain and restart | 314da62 | 1,108 | 484, 726 | 512, 778 |
| *with no cushion:* 200 on A | | 500 | 113, 427 | 112, 772 |
| 120 on B, with a load of over 100 | | 900 | 168, **652** | 192, 643 |
| *before section 5:* 200 on A | 4db3bb2 | 520 | 221, 885 | 263, 1,079 |

- **The aims are missed:** 100 ms of stall, and a rise of 250 ms, which only the median switch meets. The cushion itself gives out an output every 250 ms when it must, and
  `dealt` answers a frame's time later than the corner turn. The first row's worst rises came while builds and another cluster shared the machine.
- **The 529 ms in `overloaded`** is a gap that began 0.3 s before its switch was asked for, when no cushion was in hand. The judge counts it, since it touches the switch, so that
  run failed. The other eleven, and the twelve of section 7, did not. With no switch near, that cluster has gaps of up to 0.8 s.
- **Stop, drain and restart** (`--stop-the-world`) keeps its processes, connections and input, so it pays only for
  draining and for building kernels. It is a kind yardstick, and still stalls for about 500 ms in half of all switches.
- **Memory** peaked at 1,498 MB in 200 switches, against 1,505 under the hungrier plan alone, with no creep. That says less than
  it seems to, since a node takes its working set at the start. With 64 MB of state it peaked at 1,269 MB; earlier runs were 1.08 to 1.13 times their peak before the first switch.
  The tiny nodes of `overloaded` peaked at 378 and 386 MB, of 375 allowed.
- When nodes are slow to prepare, the plan is placed again on those that are ready, and that one is not checked for memory.

## Still broken

On twelve machines that two clusters overloaded, the independent check's feedback job once **stood still for 11.3 s** across two switches, and for 1.15 s at another
([the record](promise-check.md)). The same seeds did not do it again, and we have not found the cause. What is known:

- Switches came every 2.6 s with output seconds behind, and output had been falling through the two before. The next took 7.3 s to prepare.
- Shares flipped between 1% and 14% up to four times a second, and each change has all requests routed again. That has since been stopped, but not shown to be the cause.
- Three plans with state were probably in force. What is in a cushion is not confirmed, so the floor, and with it the oldest plan's retirement, is later than it was.
- The cushion was let go after 4 s without an arrival, as it should be. Doling it out for longer would hide the standstill and cure nothing.

## Wrong guesses

- The first scenario for large state named three layouts. Two of them split the state in exactly the same way, and
  the third needed 3.3 GB on a node of 2. We gave it two plan files instead, which hid that fault; `large-state-layouts` has that layout again, and fails, since switches to it are refused for memory; `large-state-unfused` runs it alone. The first scenario for a backlog let the backlog
  drain before the switches began; now the harness measures it at each switch.
- Preparing a shard read its whole table, to keep a twelfth. With 512 MB of weights, and a switch every few seconds,
  nodes of 2 GB peaked at 3.9 GB. Only the shard's rows are read now, and with the new plan files the peak is 1.8 GB.
- We took the 6 s before the first plan for a fault. Nodes use 2 to 5 s of their one core in that time, in which each
  touches 1.5 GB of memory and as much of its folder, and builds its kernels. We have not split it further.
