# F27: one stray descriptor refuses a host's sound senders for good

## Status

Open. Their packets are salvaged, and the stream has flagged zeros.

## How it showed

Found by an independent tester. Two sound senders had no descriptors. A third socket of their host sent one wrong descriptor, and nothing else. Both senders were refused from then on, and also after a restart of the gateway.

## Cause

Descriptors from a socket that sends no samples stand for its host's undescribed senders. Since 2bfe250f that borrowed fault is saved as each sender's own, and only sound descriptors end it.
The message asks for those, and does not name the file `refused-INPUT-*.json`.

## Tests

`test_a_stray_descriptor_does_not_refuse_sound_senders_for_good` in `tests/gateway/test_shared_refusals.py`.

## What was tried and failed

No fix was tried.
