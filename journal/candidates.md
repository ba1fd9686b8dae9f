# Candidates that survive a restart

The trigger's only lasting state is its confirmed output. At d8f0b98b that was the first hit of an open cluster, which forgot excesses and released sweeps (B54, B61).

## Suppression in place of clusters

Friends of friends has no bound on how far back a verdict reaches, and a weak wrong trial could join two bursts. Now a hit is judged against the stronger hits that touch it,
so a verdict needs about two sweeps of scores, and the subscription stays before those.

A new trigger must not take the tail of an unseen burst or excess for a candidate. Three ways were weighed, and only the last was built.

- To print nothing from the first sweeps loses bursts when the subscription is new, or was confirmed early.
- To confirm only where nothing is under way would hold a pulsar's input for ever.
- A sweep that reaches before the first output must pass the threshold by what it has over the best sweep that ends just there. No later sweep takes more from the past.

With a restart at each output of 36 skies that served for development, none lost a candidate or gave a false one. Two gave a true burst that the unbroken run had charged to an excess.

## Injections

`checks/bursts/injections.py 100 104 OLD NEW` has 962 bursts of 10 to 150 standard deviations, on seeds that were not used before.
A candidate at a wrong time or trial counts both as a miss and as a false alarm. Each cell has misses / false alarms, at d8f0b98b and then now.

| beams, channels, trials | alone (48) | in trains (169 to 184) | after a step in gain (48) | in or after an outage (48) |
|---|---|---|---|---|
| 1, 64, 200 | 3 / 0, 3 / 0 | 57 / 0, 53 / 0 | 16 / 2, 14 / 2 | 39 / 6, 38 / 7 |
| 8, 64, 200 | 0 / 0, 0 / 0 | 42 / 8, 43 / 4 | 19 / 1, 15 / 2 | 43 / 7, 40 / 1 |
| 16, 256, 512 | 0 / 0, 0 / 0 | 53 / 4, 51 / 1 | 30 / 0, 27 / 1 | 42 / 15, 41 / 5 |

In all, misses fell from 344 to 325 and false alarms from 43 to 23. Four figures rose by one.
We had guessed that the trains would all be found. They are not, since `boxcar` keeps one score for each trial in a block. That part of B61 is open.

## Full disks

What the trigger holds can leave no room for the input of its next scores. It lets go only if the scores have stalled for that reason and no other subscription is further back.
A first version went by the limit of ingress alone. That never falls, so with three of five nodes drained it missed the full disks, and the stream stopped.
To stall once for each output would throttle the stream, so after the first time it holds at most half of the room.
