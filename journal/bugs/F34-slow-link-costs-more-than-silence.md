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

It was not traced. The records show two parts.

- The tuner took 1.3 to 6.6 s to act. In the slowest case it rated the link at 1.5 MB/s.
- The old plan then stayed in force for about 3 s in all six runs, and output resumed only as it left, or up to 4 s later. So the new owners probably do not start from the snapshot at once, as the manual says they do.

The wait in `mirrors` looks like a request for output that the slow node has kept on disk, which nobody else is asked to make.

## Tests

`test_privileged_a_slow_link_costs_no_more_than_a_silent_node` in `tests/large/test_slow_link_delay.py` runs the scene nine times.

## What was tried and failed

No fix was tried. The first guess was that the replay fetches blocks from the slow node. But the second row has the same waits with a quick way out of that node.
