# A89: After a lone gateway is killed, real zeros are flagged as missing

## Status

Open. The fix that is suggested below is untried.

## Who found it

The fix of [A69](A69-zeros-are-flagged-as-real-and.md) left it, and a later test showed it on real processes. It is at d8f0b98b too.

## How it showed, and its cause

It breaks P80, and takes one crash. One antenna sent only zeros, and its gateway, which had no standby, was killed and started again six times. Of the stretches that had arrived, 1,728 were flagged as missing. The samples themselves were right.

Flags follow their samples. A successor reads the missing ones off the stored samples, and cannot tell zeros that arrived from those that stand for a loss, unless it has heard them or was told.

## Fix

Store which stretches of zeros are real before those samples are sent. That delays only frames that have such a stretch.

## Tests

- [test_real_zeros_keep_their_flags_when_a_lone_gateway_is_killed](../../checks/finds/remainders/test_remainders_zeros.py)
