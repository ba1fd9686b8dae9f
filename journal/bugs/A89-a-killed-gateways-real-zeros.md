# A89: After a lone gateway is killed, real zeros are flagged as missing

## Status

It is fixed for a gateway that starts again with the same `--salvage` folder. It is open for a successor with another folder, for a fill, and after a power cut.

## Who found it

The fix of [A69](A69-zeros-are-flagged-as-real-and.md) left it, and a later test showed it on real processes. It is at d8f0b98b too.

## How it showed, and its cause

It breaks P80, and takes one crash. One antenna sent only zeros, and its gateway, which had no standby, was killed and started again six times. Of the stretches that had arrived, 1,728 were flagged as missing. The samples themselves were right.

Flags follow their samples. A successor reads the missing ones off the stored samples, and cannot tell zeros that arrived from those that stand for a loss, unless it has heard them or was told.

## Fix

Before it sends samples, the gateway lists their real stretches of zeros in a file beside its salvage file. A successor reads that. It costs one unsynced write for each frame that has such a stretch. Speed was not measured.

Three ways to keep the list in the cluster were considered, and not built:

- Send those flags first. After a kill, they would call samples real that were never stored.
- Note the stretches with the controller first. One dead antenna would then cause a commit for every frame, and stop all input while there is no controller.
- Note once that an antenna's zeros are real from now on. Each packet that it loses would then need such a commit.

What is left to try is to carry the list in the samples' own blocks, which changes their stored form.

## Tests

- [test_real_zeros.py](../../tests/gateway/test_real_zeros.py), for what is fixed
- [test_real_zeros_keep_their_flags_when_a_lone_gateway_is_killed](../../checks/finds/remainders/test_remainders_zeros.py)
