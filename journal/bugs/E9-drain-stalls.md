# E9: a drain skipped every check of a switch

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on switches.

Three nodes shared slow frames at half load. `drain` of one stalled output for 1.3 s. In tight memory a drain also got a plan that waits for the old one to finish.

## Cause

`needed_overlap` took a draining node for a lost one, and a lost node is worth a stall.

## Fix

Only a node that is down is lost. If the switch that a drain needs is obstructed, or no plan fits the other nodes, the drain waits for up to 15 s where that may help.
Then it is undone, and `drain` fails with the reason and the way round: `retune switch --without NAME --stop-the-world`.

## Tests

`tests/switches/test_drain_stalls.py`, and `a_drain_is_refused_if_its_plan_does_not_fit_beside_the_old_one` in the simulator.
`after_the_loss_of_nodes_a_plan_that_does_not_fit_beside_the_old_one_waits_for_it` used drains as its losses, and now uses crashes.

## Cost

A drain can be refused: if fewer nodes would take too long over an output, if both plans do not fit in memory, or if state lags. A drain that no plan fits used to wait for ever.

## What was tried and failed

Nothing.

## Attacks

- A drain that needed nodes which never prepare had no answer: [C33](C33-switch-retried-without-end.md).
- The changed test of lost nodes has the same nodes, times and assertion, and its former workload lives on in the test of the refusal. Both were read.
- Only read: the plan after a loss meets no obstacle, so it cannot be refused. A drain tries only the present structure on fewer nodes, and may be refused where another layout would do.
- `faults/rolling-restart`, cut down to four nodes under the corner turn: each node was planned out and in again. The run was stopped before its outputs had been checked.
