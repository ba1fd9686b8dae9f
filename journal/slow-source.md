# One source that cannot keep up

## The problem

[On 24 machines](trial-on-24-machines.md#overload), the quick sources filled the disks ahead of a slow one, and throughput fell by 27%.

We staged this in the model of a large cluster, with the overload `weak-host=0.1`. One source shares a slow processor with its home's messages.
There were eight nodes of one core, eight sources, 512 antennas and 4 beams, and 24 frames a second were offered for 120 s. Each row is one run of one seed.

| the dealer | frames a second, first 40 s | last 70 s, with full disks | the home's share of the frames then |
|---|--:|--:|--:|
| as it was | 16.6 | 13.4 | 4 to 47% |
| with leeway | 15.7 | 20.4 | 1 to 4% |
| and ranks that home last (chosen) | 15.3 | 24.6 | none |
| a probe that excludes the home while it trails | 15.3 | 24.6 | none |

With 30 frames a second offered, the chosen dealer delivered 24.9 in the last 70 s. The first row's build also lacked the fix of [F30](bugs/F30-relay-falls-behind.md).

## The cause

The nodes' quotas add up to the limit of ingress. The slow source's home had been spared, so near the limit it alone had room, and room ranks above all else.
It then got up to half of the frames, which took the link and the processor from its source.

## The two changes

1. While a source trails, the other nodes may hold up to a fifth more than their quota as workers. That comes out of the room which is kept to restore a lost node's copies. As much stays free on the spared home.
2. Once a source trails by 2 s, its home ranks behind every node that has room. Its penalty had counted only after the time at which a node would store the frame, and an idle node often won by that.

## What is left

- While the others are still running ahead, throughput is over a third lower than later, although the home gets no frames. We did not trace that. [F51](bugs/F51-one-slow-source-costs-throughput.md) shows a like loss on real processes.
- None of this has run on real machines. The model's costs are guesses.

## What we did not build

We did not bound how far a source may run ahead of the slowest. A source that catches up after a restart is slow in just that sense, and all the others would be refused for its sake while the disks had room.
