# B425: An upgrade lost what was sent while a gateway restarted

## Who found it

A review of 572a65b0, whose manual stated it as a limit.

## How it showed, and its cause

The new gateway could not start before the old one had left its port, and 0.3 to 1.4 s were lost for good.

## Fix

With `--await-port` the new gateway starts first, opens its sources or stands by, and binds its socket as soon as that succeeds. The manual's steps use it. The gap that is left has not been measured. Sharing the port would need `SO_REUSEPORT` in the old release, and would let a slip take half of the packets.

The stop itself still gives flagged zeros, whose samples [a dump reaches](B489-salvage-of-released-input.md). A burst just before the stop was lost only in the upgrade that replaced the search's stages. A trigger confirms nothing that it has only half seen.

## Tests

[test_replacing_a_gateway.py](../../tests/gateway/test_replacing_a_gateway.py)

## Cost

One option in the upgrade's steps.
