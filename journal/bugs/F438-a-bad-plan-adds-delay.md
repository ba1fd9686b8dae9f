# F438: A bad plan adds up to 5 s of delay

Open, and not staged.

## Who found it

A reading of the manual and the journal at 572a65b0.

## How it shows

A plan that the cluster cannot carry is undone with no stall, but output may be 5 s later by then. Release c374c22e withdrew such a plan unnoticed, and added at most 0.5 s.

## The cause

Plans are no longer rehearsed. They take over at once under [a guard](../guard.md), and are undone if they still need its help after 5 s.

## What was tried

No fix was tried.

## Tests

None. The scenes `bad_plan` and `busy_plan` of [the outside check](../../checks/outside/README.md) measure that delay. They allow 5.5 s, and none demands 0.5.
