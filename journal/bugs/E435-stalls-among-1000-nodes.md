# E435: Among 1,000 nodes, three changes of layout of ten stalled for up to 0.6 s

Open, and not staged.

## Who found it

[A run of 1,000 nodes on 500 machines](../thousand-machines.md).

## How it shows

They stalled for 524 to 600 ms. With no switch the worst stall was 259 ms.

## The cause

The new layouts send frames between nodes, over links that are opened when they are first needed. That is the likely cause.

## What was tried

No fix was tried. The links could be opened as the plan is prepared.

## Tests

None. It takes hundreds of machines.
