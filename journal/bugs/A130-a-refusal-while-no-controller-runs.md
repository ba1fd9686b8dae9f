# A130: A successor misreads a sender that was refused while no controller ran

## Status

It is fixed.

## Who found it

An independent test of [the stated layout](../stated-layout.md) at 0532dc5c.

## How it showed, and its cause

It breaks P106 and P207. A socket's descriptors fitted, and the slice's record kept it. The controller was killed. The socket then described another layout, and its lone gateway refused it for two seconds.
That gateway was killed or stopped with SIGTERM, and another was started with another `--salvage` folder. It flagged all that the socket sent from then on as real.

The gateway takes a refused socket out of the record, but only a leader can write that. Without one, the refusal is only in the gateway's folder and in its linked standbys.
With the same folder, or with a standby, nothing was misread. Nor was it if the nodes were paused or full and the controller ran.

By reading, it had two more cases. With `--layout`, a successor with another folder misread the sender even if the controller ran, since the record lists only sockets that fit.
And the record was not written while the gateway waited for room in the cluster.

## Fix

The active gateway [leaves its refusals with the nodes](../handover-notes.md).

## Tests

[test_refusal_in_an_outage.py](../../tests/gateway/test_refusal_in_an_outage.py) on real processes, [descriptors.rs](../../crates/gateway/tests/main/descriptors.rs) in the gateway's simulation, and
[handovers.rs](../../crates/sim/tests/main/handovers.rs) in the cluster's.
