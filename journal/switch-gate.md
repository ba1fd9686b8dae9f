# One gate for unproven plans

**Superseded** by [the guard](guard.md). The gate and its probes are gone.

## The problem

A [rehearsal](rehearsal.md) passed a plan if nothing spoke against it. On busy cores, and between rare frames, nothing can: see [E18](bugs/E18-switch-to-fetched-on-slow-links.md) and [E19](bugs/E19-at-70-load-a-plan-that.md).
It also allowed a step in delay of 600 ms, where the promise is 500.

## The design

A rehearsal finds a plan proven, flawed or unknown. An unknown one, and one that cannot be rehearsed, goes through `plans/gate.rs`. The cost model gives its bytes on each link, and those that one output waits for.
Each node that gets a tenth more bytes probes its link with echoes that grow until they show the rate that is needed, or are late. The step may be 450 ms.

| option | verdict |
|---|---|
| Probe the links, and compare the plan's bytes with them | **Chosen.** It needs no idle core and no frame. |
| Go by the timings of input, as bccd3e95 did | Kept for links that the probe cannot fill, and at cluster version 29. Alone it cannot see E19, where sources have a quicker way to a node than other nodes have. |
| Use the tuner's test of links | Not built. It counts all the bytes that a node moves, so it has the same blind spot, and its result steers the dealer. |
| Rehearse for more frames | Not built. Sixteen frames of 5 s take 80 s. |
| Undo a bad switch | Not built. That is a second switch, on full links. |

## What failed

| first draft | how it showed | change |
|---|---|---|
| The probe began with the shadow, and shared the link with it | The model's sound `held-turn` was not committed | It runs while the nodes prepare |
| An output was taken to wait for the mean bytes of a frame, and the best of all echoes gave the rate | Behind a backlog, E19's plan took over again and stalled for 3.1 s | Input that a node holds only by chance counts as fetched, and only the longest padding counts. These were not measured apart |
| Links were probed for plans that need a few kB/s | It shifted the simulator's timing, and six seeds of four tests stalled for 518 to 690 ms | A need below 80 kB/s, which no probe can measure, is not judged. That mends no stall: see [E11](bugs/E11-overload-with-state.md) |

## On real processes

Four nodes had a core each, in a release build from just before af4709bd. Each row is one `retune bench` of 25 unforced switches on a fresh seed, among `dealt`, `held-turn`, and `corner-turn` or, with state, `unfused`.
The programs had 64 antennas, 256 channels and 256 beams. No promise was broken.

| program | offered, MB/s | seed | made | worst stall, ms | p99 delay, s |
|---|--:|--:|--:|--:|--:|
| `kestrel` | 80 | 514440 | 25 | 48 | |
| | 187 | 665676 | 25 | 151 | |
| | 268, after a burst | 116951 | 25 | 162 | |
| | 308 | 342611 | 24 | 119 | 0.4 |
| | 337 | 618921 | 24 | 302 | 0.4 |
| | 482, after a burst | 84380 | 25 | 171 | 4.8 |
| | 554 | 492353 | 25 | 184 | 0.8 |
| `search`, which has state | 57 | 953624 | 24 | 67 | 0.1 |
| | 71 | 22654 | 23 | 93 | 0.2 |
| | 82, after a burst | 417286 | 24 | 73 | 0.2 |
| | 94 | 784386 | 21 | 126 | 0.1 |

The last rate of each program is 115% of what a flat-out trial of 6 s gave. Both kept up with it, so neither was an overload, and `search` had no lasting backlog.

Ten of the 275 plans were withdrawn by their rehearsals, and none by the gate. Six were said to wait for a link, on loopback. Those were not traced, and the build before was not run.
