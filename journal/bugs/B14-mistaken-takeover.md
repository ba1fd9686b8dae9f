# B14: a mistaken takeover wrote zeros over samples that the other gateway held

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on the clients.

The nodes hung, so the active gateway held four seconds of samples. A standby was started, and took over in a pause of 0.7 s. All four seconds became zeros.
A standby also deposed a sound gateway when nodes hung for 1.2 s.

## Cause

A new standby settles zeros for the time before it was started, and sent them like any others. And the controller said that the nodes were sound until they had been
silent for 0.8 s, while a standby waits only 0.6 s.

## Fix

Zeros wait for a gateway that holds the samples, which then takes its place back ([B22](B22-gateways-pool-samples.md)). A gateway that starts while any other of its slice runs begins as a standby,
so that it does not fill old gaps with zeros. The controller doubts a node after two intervals without a heartbeat, and the standby's wait starts again when the nodes are back.

## Tests

`test_a_takeover_by_mistake_...` and `..._keeps_its_place_while_nodes_hang` in `tests/gateway/test_gateways.py`; `..._paused_for_seconds_...` in `test_gateway_pooling.py`; unit tests in `gateway/standby.rs`.

## Cost

That of B22. A gateway that is cut off from the nodes is replaced later if heartbeats are late too.

## What was tried and failed

Nothing.

## Attacks

The same random runs as for [B13](B13-deaf-gateway.md), which pause gateways, nodes and the controller, lost nothing. Nor did a takeover that was overtaken half way ([C12](C12-exit-in-a-takeover.md)).
A gateway that stays paused for over 10 s is [B24](B24-silent-standby.md).
