# Adding stages to a running program

2027-01-04. Not built. A run still has one graph from `submit` to `stop`, so a new stage or output needs a new run.
Until then a guest reads an existing output with a [best-effort subscription](best-effort.md), and runs its pipeline outside the cluster.
This page records the design that we would take, and what makes it more than a switch.

## The problem

A guest's pipeline should not need a restart of the array. It should start at a stated position and end at another, with no gap in the other outputs.

## Options

They were weighed on paper, by reading the code.

| | against it |
|---|---|
| A second run that shares the first one's input | the run is in every name, label and section of the view, and the guest would compute the filter bank again |
| A graph for each plan | the same stream would have different numbers under two plans, so state could not cross the cut by name |
| **A graph that only grows** | see below |

In the last, an amendment appends streams, stages, tables and outputs, and renumbers nothing. Every old name keeps its meaning, so old plans run on beside the first
plan of the larger graph, and the amendment is a switch whose cut is the stated position. A removed stage stays as an entry that no plan needs to cover.

## What it needs first

1. **A stage with a first firing.** State is zero before firing 0 and nowhere else. A guest's state must be zero at its own start, in the carry, the tasks, the executor and the reference.
   Refusing stages with state is no way round: a long integration is rewritten as a running total, so it would refuse the usual guest.
2. **Snapshots that name their graph.** A snapshot's blocks are numbered by their place in the carry. A guest that peeks at a stage with state changes that carry, under a floor that is already stored.
3. **Stable numbering.** The builder sorts stages, and chooses the frame and the rewriting of long firings from the whole program. An amendment must leave all three as they were.
4. **Plans that omit stages,** in the compiler's checks, the cost model and the tuner's comparison of two plans.
5. **A guest's fault must not halt the array.** Today one failing stage halts its run.

We left it unbuilt rather than offer it for stages without state only.
