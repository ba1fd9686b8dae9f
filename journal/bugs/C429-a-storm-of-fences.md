# C429: A live supplier that is silent for a second is fenced, which can become a storm

Open, and not staged.

## Who found it

[A model with slow links](../placing-sources.md), and [a run on 200 machines](../moving-sources-at-scale.md#the-backlog).

## How it shows

In the model, with links of 1 MB/s, live sources seemed dead. Their slices went to weak hosts, and fell silent again. Among 81 real suppliers on two cores, 150 fences came after the last pause, and the storm ended by itself in 17 s. Output was exact.

## The cause

The leader takes a second of silence for death. A client stops its heartbeats after two that are unanswered, and answers queue on a slow link.

## What was tried

Rescues now weigh load against fitness, but the model's case was not run again. The leader could ask the nodes whether a source still stores, before it fences it.

## Tests

None. It needs about 80 suppliers on starved cores, where a test could not tell it from the starving.
