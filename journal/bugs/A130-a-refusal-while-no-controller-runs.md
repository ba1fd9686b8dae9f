# A130: A successor misreads a sender that was refused while no controller ran

## Status

Open. No fix was tried.

## Who found it

An independent test of [the stated layout](../stated-layout.md) at 0532dc5c. It is still there at 9b409efb.

## How it showed, and its cause

It breaks P106 and P207. A socket's descriptors fitted, and the slice's record kept it. The controller was killed. The socket then described another layout, and its lone gateway refused it for two seconds.
That gateway was killed or stopped with SIGTERM, and another was started with another `--salvage` folder. It flagged all that the socket sent from then on as real.

The gateway takes a refused socket out of the record, but only a leader can write that. Without one, the refusal is only in the gateway's folder and in its linked standbys.
With the same folder, or with a standby, nothing was misread. Nor was it if the nodes were paused or full and the controller ran.

## What might end it

These were only argued.

- Store refusals in the samples' blocks, as flags are. Those need no controller. That changes a stored form.
- Distrust the record after a gateway that had no controller at its end. Then a sound sender that describes itself once would be salvaged after each such fault, which is far more common.

## Tests

[test_gateway_refusal_in_an_outage.py](../../checks/finds/gateway/test_gateway_refusal_in_an_outage.py)
