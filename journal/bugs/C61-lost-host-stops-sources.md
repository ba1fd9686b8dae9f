# C61: after the loss of one host with several nodes, no source could restart

## Status

Fixed.

## How it showed

Found by an independent tester, who killed both nodes of one of three hosts. Running sources went on, but no source could restart and no standby gateway could take over,
until a person ran `retune forget --accept-loss`. In one trial output stood for a minute, and 13 to 16 s of sky became zeros.

## Cause

Any two nodes could acknowledge a block. Two hosts were only preferred, so a recovery scan and an inventory poll could spare one node and no more.
For the same reason the controller took two nodes of one host for two losses, and kept them in doubt until the floor had passed the old limit of ingress.

## Fix

A block now needs copies on two hosts, wherever the cluster has enough other nodes. The view records for which nodes that is known to hold, and `Coverage` spares a whole host only then.
[The journal entry](../lost-hosts.md) has the design.

## Tests

`tests/storage/test_lost_host.py`, the simulator's `machines` tests, and two planted bugs.

## Cost

A source that reaches only one host needs a controller, which must waive the rule. On a cluster of two hosts, input therefore waits if one host is lost while there is no controller.

## What was tried and failed

Nothing else was built. To count hosts without changing what acknowledges a block would lose input, and is now one of the planted bugs.

## Attacks

An independent tester found [C62](C62-waiver-with-no-offer-left.md), and no loss or wrong answer. With real processes they tried old and moved folders, a released store with both copies on one host,
full and hung hosts, and `fill`, `--close`, `forget` and `stop` without a host. In the simulator they aimed faults at the start and the end of waivers, in 600 seeds.
