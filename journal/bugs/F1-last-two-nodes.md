# F1: when one of two nodes died, no single copies were counted

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on the clients.

The dead node stayed `silent`, and `single_copies` stayed at zero, so the alert RetuneSingleCopies could not fire.

## Cause

The last two nodes are never marked down, so the survivor went on counting on its partner.

## Fix

If all live nodes but one are overdue, `status` counts every block of that one as single. The roster still keeps two.

## Tests

`clients/test_last_two_nodes.py`, on real processes.

## Cost

None.

## What was tried and failed

Nothing.

## Attacks

The test fails on the release before, where the node stays `silent` and nothing is counted, and passes on two cores with the fix.
