# B22: a gateway wrote zeros for heaps that its standby had

## Status

Fixed. It was listed as G4. Zeros still take the place of a standby's samples if that standby is silent for seconds, which is [B24](B24-silent-standby.md).
As first made, the fix left [B26](B26-crowded-buffer.md) and caused [C27](C27-pooling-needs-a-controller.md). The link that cured those now carries most of what is said below to cross the controller.

## How it showed

Who first found it is not recorded. The review of a789985 took it from [the entry on standbys](../standby-gateway.md).

The active gateway was paused for about a tenth of a second while its socket was full. No takeover came, and 768 stretches became zeros although the standby had them all.
The same happened to any heap that the active gateway alone missed, and to the last heaps of a stream.

## Cause

Gateways knew nothing of each other but the acknowledged position. Each decided alone what a position holds.

## Fix

Each gateway adds a *notice* to its probe of the controller, and gets those of the others of its slice (`controller/probes.rs`). A notice has the gateway's flags, run-length
encoded, and which digitisers it hears. The active gateway sends no piece with zeros while another holds samples for them, or has yet to settle them (`gateway/pool/`).
The standby then adds those samples to its notice, up to 128 KiB at a time. If it has more than that, it takes over, and backs off if it then cannot open its sources.

A notice is state and not an event, so a lost one, or a new leader, needs no recovery. The same rule holds back the gaps that a takeover fills, and the end of the stream.
A standby that is told to stop first waits for its samples to be acknowledged. A slice does not count as absent while any gateway holds samples of it.

Two other ways were weighed on paper. Takeovers alone cannot join a position of which each gateway has other antennas. A link between gateways would need a port, and a right to serve.

## Tests

`tests/gateway/test_gateway_pooling.py` begins with five cases, which all failed before. `gateway/pool/` has unit tests of each rule.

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

## Attacks

Three broke it, and were mended:

- Gateways of two inputs: [A21](A21-gateways-of-two-inputs.md).
- One missed heap while the controller was paused made the buffer overflow, and cost every antenna its samples. The buffer never counted as crowded, since the digitisers' clock was read only when a frame was taken.
  It is now read at each batch of packets. The tests are `test_waiting_for_a_standbys_samples_...` and `a_buffer_from_which_nothing_is_taken_...`.
- If the nodes hung for 10 s, the active gateway stopped waiting for samples that a standby's notice had no room to list. That time no longer counts. The test is `a_long_outage_of_the_nodes_...` in `gateway/pool/`.

These lost nothing:

- The controller was killed before heaps were missed, and started again three seconds later. This is now a test.
- At 100 MB/s each gateway missed another 1% of the heaps. They changed places seven times in four seconds, and the controller used 0.16 s of a core. Higher rates were not run.
- A standby that could reach no node supplied two antennas for 12 s, and also 0.4 s of all eight, for which it tried to take over once.
- With such a standby and a deaf active gateway, ingress waited for the 12 s until that heard again.
- Four more random runs.

By reading: a forged notice can put in wrong samples or hold up a slice, and needs the right `feed`, which can do both anyway.
