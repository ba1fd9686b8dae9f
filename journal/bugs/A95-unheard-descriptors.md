# A95: A gateway misreads senders whose descriptors it has not heard or has forgotten

## Status

The forgotten refusals are fixed. Samples that come over 0.1 s before their sender's first descriptors are still misread.

## Who found it

An audit of the promises suspected it at d8f0b98b. A later test showed it on real processes.

## How it showed, and its cause

It breaks P106, and takes senders with another layout than the input's. `--require-descriptors` prevents it.

- A sender's first descriptors came after a second. Its 912 earlier stretches were flagged as real. Packets wait only 0.1 s for descriptors, which are optional.
- Of 300 refused senders, 44 were believed after a restart. Only 256 refusals are saved and passed on.

## Fix

A gateway keeps 1,280 verdicts, and with a full table refuses every sender that it has no descriptors for. The full table is saved and passed on, so that needs no new form.
Until cluster version 30, each message has 256 of them, from a random place.

For the first case, the packets are exactly those of a sound sender that has no descriptors, which the manual allows. So only two rules would end it:

- Hold new senders for longer. No wait is enough, since the manual's own sender repeats its descriptors only every 10,000 heaps, and all output waits for a held packet.
- Make `--require-descriptors` the default. That refuses all firmware without descriptors, and spead2's default sender for good after any restart of its gateway. It was not done, since it refuses ordinary input.

## Tests

[test_beliefs.py](../../tests/gateway/test_beliefs.py). The open part has [test_gateway_beliefs.py](../../checks/finds/gateway/test_gateway_beliefs.py).

## Cost

After 1,280 refusals, senders without descriptors are salvaged until the file of refusals is deleted.
