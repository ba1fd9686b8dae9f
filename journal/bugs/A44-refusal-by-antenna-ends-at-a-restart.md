# A44: a refusal by antenna ended when its gateway restarted alone

## Status

Fixed. It was left over from [A40](A40-descriptors-bound-one-gateway.md).

## How it showed

Found by an independent tester. A sender of offset binary had a socket for each gateway, and described itself once, before the standby started. The standby refused it, took over, and was restarted with no other gateway running.
It then stored all 2,048 further samples of that sender as real, although the sender had kept its port.

## Cause

The standby knew that sender only by its host and antenna. The antennas of saved verdicts were dropped at a start, since a sender on another port might have been mended.

## Fix

A gateway reads its saved verdicts whole, so a restart changes no refusal. The file's format is the same.

## Tests

`test_a_refusal_by_antenna_outlives_a_restart` and `test_either_cure_ends_a_saved_refusal_of_a_sender_on_a_new_port` in `tests/gateway/test_shared_refusals.py`.

## Cost

A mended sender with no descriptors stays refused even on a new port, and so do the sound senders of [F27](F27-stray-descriptor-refuses-for-good.md).
Their packets are salvaged. The message names both cures: sound descriptors, or deleting `refused-*.json`.

## What was tried and failed

A verdict for each port that is refused by antenna was weighed, and not built. It would miss a faulty sender that changes its port while no gateway listens.
