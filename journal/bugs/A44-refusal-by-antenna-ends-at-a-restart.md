# A44: a refusal by antenna ends when its gateway restarts alone

## Status

Open. It is what is left of [A40](A40-descriptors-bound-one-gateway.md).

## How it showed

Found by an independent tester. A sender of offset binary had a socket for each gateway, and described itself once, before the standby started. The standby refused it, took over, and was restarted with no other gateway running.
It then stored all 2,048 further samples of that sender as real, although the sender had kept its port.

## Cause

The standby knows that sender only by its host and antenna, and makes no verdict for the port that it hears. The antennas of saved verdicts are dropped at a start, since a sender on another port may have been mended.

## Tests

`test_a_refusal_by_antenna_outlives_a_restart` in `tests/gateway/test_shared_refusals.py`.

## What was tried and failed

No fix was tried. To keep the antennas would refuse a mended sender that has no descriptors. The file could name the ports that were refused by antenna instead.
