# F27: one stray descriptor refuses a host's sound senders for good

## Status

Fixed. Since [the layout is stated](../stated-layout.md), descriptors bind only their own socket, and the stray is named. The rest of this page is about the time before that.

## How it showed

Found by an independent tester. Two sound senders had no descriptors. A third socket of their host sent one wrong descriptor, and nothing else. Both senders were refused from then on, and also after a restart of the gateway.

## Cause

Descriptors from a socket that sends no samples stand for its host's undescribed senders. Since 2bfe250f that borrowed fault is saved as each sender's own, and only sound descriptors end it.
The message asks for those, and now names the other cure too, which is to delete `refused-*.json`.

## Tests

`test_a_stray_descriptor_is_named_and_sound_ones_from_another_socket_end_the_refusal` in `tests/gateway/test_shared_refusals.py`. It demands flagged zeros, the exact bytes in the salvage file, the stray's address in the message, and a cure with and without a restart.

It replaces a test which demanded that a restart end the refusal. A digitiser that changes to offset binary, and says so once from a socket of its own, sends the same packets at the same times.
Any gateway that passed the old test would store its samples wrongly.

## What was tried and failed

Two fixes were weighed, and not built. A socket that sends no samples names no antennas, so a stray looks just like a digitiser's own socket for descriptors.
If its fault bound only itself, such a digitiser would always be misread. If borrowed faults were not saved, it would be misread after each restart, as in [A40](A40-descriptors-bound-one-gateway.md).
Both would store wrong samples as real, which is worse than salvaging sound ones.
