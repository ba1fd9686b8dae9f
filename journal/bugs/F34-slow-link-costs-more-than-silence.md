# F34: a slow link under a node with state costs seconds more than a silent node

## Status

Open. It breaks P128, and once broke P125. Every output was exact, and nothing was lost.

## How it showed

Found by an independent tester, with the outside check's scene `crawler`. Four nodes take 10 MB/s, and two or three of them share a feedback loop. One of those is paused for 12 s.
Later, the link of one falls to 600 kB/s. These were debug builds on a machine under a load of about 190, but each pair of figures comes from one run.

| slow direction | runs | over 2 s worse | worst delay in those, beside the slow node and the silent one |
|---|--:|--:|---|
| both | 9 | 2 | 8.9 and 3.0 s (seed 585886); 6.5 and 2.3 s (585888) |
| inwards only | 9 | 4 | 6.8 and 2.8 s; 7.0 and 4.1 s; 6.2 and 1.9 s; 5.2 and 2.4 s |

A later run, with seed 587338, missed by half a second with a node that stuttered: 5.5 s against 3.0.

The scene `mirrors` showed a longer wait with the tuner off, in seed 173779. A switch had taken the state from such a node, and the reader was restarted before the cut.
It had not passed the cut 30 s later. `status` said that its tokens had been asked of the slow node alone for 18 s, although no plan in force gave that node state.

## Cause

There are three, and the first remains.

- **The replay is as long as the snapshot is old.** The loop's carry is 2.3 MB, so snapshots lie 128 frames apart, which is 13 s. In seed 585885, on cores that were not starved, the tuner gave the node up after 1.2 s.
  The snapshot was then 11 s old, and output came again at 6.0 s. A silent node costs the same replay, so the scene compares two draws of the snapshot's age.
- **On crowded cores the link was not found.** A node whose processor was named as slow had its link neither tested nor timed. In seed 585887 the tuner blamed a processor at 0.47, and made an ordinary switch over the slow link.
  In 585889 it named the link only after 80 s. A link is now tested unless the processor is under a quarter of the usual speed, and a full one is blamed first. That was checked only in the tuner's model.
- **The node came back a second later, and the plan was placed again** in the middle of the replay (585888). The plan now stays.

With the last two mended, seeds 585884 to 585889 gave 5.6, 6.1, 6.3, 6.8 and 4.2 s beside the slow node, against 4.2, 3.5, 3.7, 3.1 and 3.6 s beside the silent one. So three of five still break P128.
The tuner acted after 1.1 to 1.5 s in each. Seed 585886 was starved, and its state could not be placed.

[A later run of `mirrors`](../promise-check.md#promise-by-promise-on-d2fc5b8f), seed 379001, was still 19 s late 30 s after heavy state had left a slow node. Its cores were starved. It was not traced, and may have another cause.

The wait in `mirrors` looks like a request for output that the slow node has kept on disk, which nobody else is asked to make.

## Tests

`test_privileged_a_slow_link_costs_no_more_than_a_silent_node` in `tests/large/test_slow_link_delay.py` runs the scene nine times.

## What was tried and failed

The first guess was that the replay fetches blocks from the slow node. But the second row has the same waits with a quick way out of that node.

To have the node hand its state over, as a slow processor does, was [worse in the model](../tuner-check.md#handing-state-over) for the slowest links.
What we would try next is to bound the time of a replay, and not only the traffic of snapshots: let stand-ins keep checkpoints always, as they do while a reader trails.
