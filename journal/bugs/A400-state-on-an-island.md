# A400: State on nodes that are cut off gives a token a second value

Open.

## Who found it

An independent test of the input path at 572a65b0.

## How it shows

Two of four nodes are cut off with the source and a reader, and run on. Input is given up on the other side, which then delivers other values for thousands of tokens that the reader has had. That reader is told afterwards that they are void.

## The cause

State is withheld only as far as the surviving nodes and the connected readers know of input.

## What was tried

[Unproven ends](../unproven-ends.md) tells readers afterwards. [The bound](../the-bound.md) is the cure. It is written and partly tested, but not in force.

## Tests

[test_storage_state_on_an_island.py](../../checks/finds/storage/test_storage_state_on_an_island.py)
