# A95: A gateway misreads senders whose descriptors it has not heard or has forgotten

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An audit of the promises suspected it at d8f0b98b. A later test showed it on real processes.

## How it showed, and its cause

It breaks P106, and takes senders with another layout than the input's. `--require-descriptors` prevents it.

- A sender's first descriptors came after a second. Its 912 earlier stretches were flagged as real. Packets wait only 0.1 s for descriptors, which are optional.
- Of 300 refused senders, 44 were believed after a restart. Only 256 refusals are saved and passed on.

## Fix

Require descriptors unless a flag says that the senders have none, which would break scripts. No wait is long enough for every sender.

When a refusal has to be forgotten, refuse all undescribed senders, and save and pass on that fact. Gateways of d8f0b98b take no longer list.

## Tests

[test_gateway_beliefs.py](../../checks/finds/gateway/test_gateway_beliefs.py)
