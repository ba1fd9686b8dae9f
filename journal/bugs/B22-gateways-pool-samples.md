# B22: a gateway wrote zeros for heaps that its standby had

## Status

Fixed. It was listed as G4. Zeros still take the place of a standby's samples if that standby is silent for seconds, or if both gateways
lose so much that the buffer fills: see Cost.

## How it showed

The active gateway was paused for about a tenth of a second while its socket was full. No takeover came, and 768 stretches became zeros although the standby had them all.
The same happened to any heap that the active gateway alone missed, and to the last heaps of a stream.

## Cause

Gateways knew nothing of each other but the acknowledged position. Each decided alone what a position holds.

## Fix

Each gateway adds a *notice* to its probe of the controller, and gets those of the others of its slice (`controller/probes.rs`). A notice has the gateway's flags, run-length
encoded, and which digitisers it hears. The active gateway sends no piece with zeros while another holds samples for them, or has yet to settle them (`gateway/pool.rs`).
The standby then adds those samples to its notice, up to 128 KiB at a time. If it has more than that, it takes over, and backs off if it then cannot open its sources.

A notice is state and not an event, so a lost one, or a new leader, needs no recovery. The same rule holds back the gaps that a takeover fills, and the end of the stream.
A standby that is told to stop first waits for its samples to be acknowledged. A slice does not count as absent while any gateway holds samples of it.

Two other ways were weighed on paper. Takeovers alone cannot join a position of which each gateway has other antennas. A link between gateways would need a port, and a right to serve.

## Tests

`tests/regressions/clients/test_gateway_pooling.py` has five cases, which all failed before. `gateway/pool.rs` has unit tests of each rule.

Sixteen random runs of 35 s were also made, with two or three gateways and one or two slices. Gateways lost a tenth of their heaps, half their antennas or everything; they were paused for up to 1.5 s,
stopped and restarted; nodes and the controller were paused. Every heap that had been sent to any gateway was stored.

## Cost

- Protocol: `Probe` may carry a notice, which needs the right `feed`. Every gateway now probes, 10 to 20 times a second, and 100 times while it passes samples on. Those samples cross the controller.
- Output waits for a round of notices at each heap that the active gateway misses, if it has a standby. If the other gateway is silent but still connected, it waits for up to 2 s, or 10 s for
  samples that the other is known to hold. If the controller is away, it waits until that is back.
- With nothing lost, a takeover is as quick as before: `bench/gateway_failover.py` gave gaps in output of 0.33 to 0.45 s, against 0.31 to 0.45 s, in six takeovers each.
- Once the buffer is three quarters full, zeros are written after all, unless a standby has most of the piece.

## What was tried and failed

Nothing.
