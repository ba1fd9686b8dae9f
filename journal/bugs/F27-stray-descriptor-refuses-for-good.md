# F27: one stray descriptor refuses a host's sound senders for good

## Status

Open. Their packets are salvaged, and the stream has flagged zeros.

## How it showed

Found by an independent tester. Two sound senders had no descriptors. A third socket of their host sent one wrong descriptor, and nothing else. Both senders were refused from then on, and also after a restart of the gateway.

## Cause

Descriptors from a socket that sends no samples stand for its host's undescribed senders. Since 2bfe250f that borrowed fault is saved as each sender's own, and only sound descriptors end it.
The message asks for those, and now names the other cure too, which is to delete `refused-*.json`.

## Tests

`test_a_stray_descriptor_does_not_refuse_sound_senders_for_good` in `tests/gateway/test_shared_refusals.py`.

## What was tried and failed

Two fixes were weighed, and not built. A socket that sends no samples names no antennas, so a stray looks just like a digitiser's own socket for descriptors.
If its fault bound only itself, such a digitiser would always be misread. If borrowed faults were not saved, it would be misread after each restart, as in [A40](A40-descriptors-bound-one-gateway.md).
Both would store wrong samples as real, which is worse than salvaging sound ones.
