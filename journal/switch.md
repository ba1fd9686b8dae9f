# The switch

## The problem

Change the plan under load, with state and with a backlog, and never stall output for 500 ms.

Asking by name ([state-by-name.md](state-by-name.md)) makes a switch correct with no barrier, and we expected that to
make it smooth as well. In the simulator and at small shapes it did. At full size it did not, for four reasons that
have nothing to do with the handover. Three come from one fact: a standard frame keeps a core for 170 to 520 ms.

## 1. The new plan answers later

The corner turn spreads a frame over twelve cores, and the dealt plan gives it to one. Going from the first to the
second, delay steps up by nearly a frame's time, and a step in delay is a gap in the output. No handover can avoid it.

So the controller estimates the step from the cost model, corrected by the measured tasks, and commits a *ramp* with
the cut. Consumers hold the last outputs of the old plan back by more and more, about 150 ms further for each unit. They
reach the new plan's delay by steps, and no later than they would have anyway. Steps under 80 ms get no ramp.
Commit a668a2b has none.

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
with no switch near, and two of ten switches happened to contain one of over 500. Behind a backlog half a second more
delay costs nothing, so there consumers keep that much in hand, and play it out in gaps of 250 ms (`playout.rs`).
The longest stall went from 542 to 217 ms, and the first output of the new plan came after 1.6 s in place of 1.1.

We did not do the same for live input. It would add that half second to every switch, to hide jitter that is the plan's own.

## 4. State that lags could not catch up

With 64 MB of state at 100 MB/s, `peaks` fell behind `beams` after a few switches and never came back: stalls of 37 s.
Each task was charged for the carry that it takes and gives, so only two or three could ask ahead. What they needed
had been evicted, and was computed again two at a time, at half the input's rate. And each switch retired the plan
under the reader, which began again from the snapshot. Keeping that plan was not enough (24 s). With the carry also
counted once for each shard, the longest stall was 472 ms. Spaced carries and turns among subscriptions came in the
same build, so their part in that is not known.

## Figures

Machine A is a quiet 32-core AMD EPYC with AVX2 only. B is a 32-core Xeon with AVX-512, on which other work took
15 to 70% of the cluster's cores. Data folders are in memory. `bench/promises.sh` has each scenario.

| switches | machine | MB/s | stall, median and worst | rise in delay, median and worst |
|---|---|--:|--:|--:|
| 20, before overtaking | A | 464 | 211, 343 | 519, 692 |
| 20 with state | A, beside a second cluster | 520 | 155, 353 | 192, 805 |
| 20 by stop, drain and restart | A, beside a second cluster | 520 | 541, 908 | 583, 1,016 |
| 200 | A, beside a second cluster for the first 140 or so | 520 | 216, **991** | 269, 1,183 |
| 200, at commit 4db3bb2 | A, alone | 520 | 221, **885** | 263, 1,079 |
| 201, as three runs of 67 | B | 900 | 200, **516** | 222, 987 |
| 10 behind 23 GB of backlog, on 4 nodes | B | | 210, 217 | |
| 20 with 64 MB of state | B | 100 | worst 472 | worst 762 |

The corner turn sustained 664 MB/s on A in short trials. The kernels then got a quarter faster, so 520 is an estimate of
70%. On B, 900 is an estimate from processor time.

- **The promise is not kept** in any of the three long runs. We first blamed the other work on the machine, and the run
  alone on A disproved that: 33 of the 100 switches to `dealt` stalled for over 500 ms, 27 of them from `held-turn`.
  All 6,662 outputs were right. The cause is not established. The next things to try: `held-turn` gets a lower ramp,
  since its first piece is a whole frame too; and its last shards, which are on every node, overtake the first dealt
  tasks, which the ramp does not allow for. But the [model of the processors](drift.md) has both, and shows no gap of
  500 ms in 30 such switches (`--kernels 3.2 --rates 0.52`). It knows nothing of building kernels or of fresh memory, so look there first.
  On B, whose frames take under half as long, the three runs had 216, 499 and 516 ms.
- **The aims** of 100 ms and a rise of 250 ms are missed. The dealt plan alone has stalls of 170 ms on B, and its
  delay lies a frame's time above the corner turn's.
- **Stop, drain and restart** (`--stop-the-world`) keeps its processes, connections and input, so it pays only for
  draining and for building kernels. It is a kind yardstick, and still stalls for over 500 ms in half of all switches.
- **Memory** peaked at 1,502 MB in 201 switches, as under the hungrier plan alone, with no creep. That says less than
  it seems to, since a node takes its working set at the start. With 64 MB of state the ratio is 1.34 (1,795 MB against
  1,341), because 512 MB of weights lie beside the kernel that is being built from them.


## Wrong guesses

- The first scenario for large state named three layouts. Two of them split the state in exactly the same way, and
  the third needed 3.3 GB on a node of 2. It now names two plan files. The first scenario for a backlog let the backlog
  drain before the switches began; now the harness measures it at each switch.
- Preparing a shard read its whole table, to keep a twelfth. With 512 MB of weights, and a switch every few seconds,
  nodes of 2 GB peaked at 3.9 GB. Only the shard's rows are read now, and with the new plan files the peak is 1.8 GB.
- We took the 6 s before the first plan for a fault. Nodes use 2 to 5 s of their one core in that time, in which each
  touches 1.5 GB of memory and as much of its folder, and builds its kernels. We have not split it further.
