# What a switch adds to a gap

**Behind a backlog, the guard had the slowest node make its frames twice, which doubled the gaps.** That and three smaller causes are mended. Their figures are from the scale model, with one run each.

## The problem

[On 200 machines](moving-sources-at-scale.md#the-backlog) a backlog left gaps of 1 to 1.3 s with no switch, and of 2.1 s in one. With no backlog, three of five switches stalled for over 500 ms.
Those switches changed only the length of tiles. No trace was kept, so the causes below were found in the model, and that they are the machines' is inferred.

The model was given workers that leave a task between tiles, as real ones do. Five machines of four cores had 70 s of backlog. A frame took a link 0.5 s, four of the nodes 0.28 s, and the fifth longer.

## The causes, and what each cure gains

1. **The guard repeated the work of the node that everything waited for.** Behind a backlog the slowest node's every frame is over 100 ms late, so the old plan was asked for each, on the same node.
   Its task now [waits for its twin](../crates/protocol/src/node/compute/work/running.rs), if the new plan's tasks have been timed there and cost no more, or are too long for any guard.

   With 0.34 s a frame on that node, the longest gap in three switches fell from 759 ms, for 12 s on end, to 429 ms. Under a later timing it fell from 659 to 389 ms for tiles that had been timed, and stayed at 735 ms for new ones ([E320](bugs/E320-the-slowest-node-makes-a-frame-twice.md)).
   With 0.6 and 0.8 s it fell from 1,129 and 1,506 ms to 678 and 853. But that model's nodes were slower than a node can believe of itself, and took their frames for 0.23 s. One that knows its task to take over 350 ms never did put the guard first.

2. **A node's bid for its oldest task counted all that it had started.** It starts a task for each core, but the cores work on the oldest. So the bid was up to five times too long, and a runner that had yet to gather the frame took a task that was nearly done.
   The task then went back and forth. With no switch, and nodes that handle messages slowly too, the longest gap fell from 3.7 to 1.0 s, and in two like cases from 2.1 to 0.7 and from 2.9 to 1.4 s.
   With quick handling it gained at most 0.16 s. It changed nothing on live input, and nothing where handling messages was itself the limit.
   A runner could still lose a frame that it had gathered for 2.5 s and just begun, to one that had yet to gather it. That left a gap of 1.16 s. The task that has the cores now goes on until somebody has the result.
3. **Cancelling the old plan's tasks dropped their frames from memory,** although the new plan had yet to read them. The guard then read its frame from the disk, and fetched its look-ahead over a link that the bad plan had filled.
   In [E29](bugs/E29-a-bad-plan-fills-the-links.md)'s model the longest gaps fell from 569 and 577 ms to 299 and 328.
4. **Tasks with other tiles shared one estimate of their cost.** Tiles that were ten times as slow thus made the old plan look too slow to guard with. Behind a backlog such a forced plan was kept, with gaps of 4 s. It is now undone, with gaps of up to 527 ms, where frames are 200 ms apart.

## Wrong guesses, and what lost

- That the new plan starts with cold kernels or tables. Plans share both, whatever their tiles.
- That the guard explains the stalls with no backlog. On 20 model machines with live input it repeated 2 of 1,465 frames, and the longest gap was 493 ms, against 404 with no switch.
  So most of those stalls are probably the load's own gaps, such as [a late source's](moving-sources-at-scale.md#what-stands-in-the-way-most-important-first).
- Waiting for a twin that has never been timed, until it overruns. Tiles that were ten times as slow then left gaps of 942 ms, for 527.
- Letting a running task ignore all bids. It gained as much as true bids do, but keeps a slow node at work that others have taken. Sparing only the oldest task, without true bids, left a gap of 2.4 s.

The last two were tried by switches in the code, and were not committed.

## What is left

- **Programs with state get none of cures 1, 3 and 4.** They were measured only without state. With state, one of the 40 seeds of `a_reader_that_is_beyond_the_cut_does_not_wait_for_one_that_has_yet_to_reach_it` stalled, for 524 to 645 ms, under each of three mixes of them.
  It was another seed each time, so that is probably [E11](bugs/E11-overload-with-state.md) under shifted timing, and the test passes today by luck. It was not traced.
- A backlog's gaps are at least the slowest node's time for one frame. Its frames were dealt long ago, and others may gather for only a sixteenth of their time.
- Links still have no one order. A receiver grants its answers by urgency, but a sender serves its grants as they come, and a drain's copies go whole ([E24](bugs/E24-a-drain-fills-slow-links.md)).

## On real processes

[The manual](../docs/performance.md#switches) has runs of the mended build on two crowded cores. The build before it was not run beside them, so they show no gain of any cure.
Behind the backlog, the longest gap of two runs came before output had reached the first cut, where a run with no switch had its longest too.

## The full-size cases, before the guard

These are from `bench/switches.sh`, on 18 cores of a Zen 5 while its other cores were busy, with data folders in memory. Each row is one run of a build that did not guard switches.

| case | input | switches | median stall | worst stall |
|---|--:|--:|--:|--:|
| the standard chain, with a switch every 2 s | 1,260 MB/s | 100 | 80 ms | 148 ms |
| the same with AVX2 kernels | 900 MB/s | 30 | 215 ms | **606 ms** |
| the search chain | 1,260 MB/s | 20 | 107 ms | 193 ms |
| 64 MB of state | 190 MB/s | 20 | 219 ms | 315 ms |
| behind a backlog of 22 GB | 1,200 MB/s | 10 | 271 ms | 309 ms |
| one node at a fifth of its speed | 900 MB/s | 8 | **531 ms** | **553 ms** |

With 1,000 node processes on the EPYC, each run of `retune bench scenarios/scale/1000.toml` makes ten switches and two kills.
The worst stall was 189 ms in one run at 200 MB/s, and 262 and 339 ms in two runs at 60 MB/s. The p99 delay was 0.18 to 0.32 s.

On [twelve real machines](many-sources.md#on-twelve-machines), 6 of 50 switches stalled for over 500 ms, and the worst for 650 ms.
