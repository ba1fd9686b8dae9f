# A89: After a lone gateway is killed, real zeros are flagged as missing

## Status

It is fixed: [flags travel in their samples' blocks](../flags-in-blocks.md). The first fix, below, left it open if the leader and the `--salvage` folder were lost with the gateway, and has been deleted.

## Who found it

The fix of [A69](A69-zeros-are-flagged-as-real-and.md) left it, and a later test showed it on real processes. It is at d8f0b98b too.

## How it showed, and its cause

It breaks P80, and takes one crash. One antenna sent only zeros, and its gateway, which had no standby, was killed and started again six times. Of the stretches that had arrived, 1,728 were flagged as missing. The samples themselves were right.

Flags follow their samples. A successor reads the missing ones off the stored samples, and cannot tell zeros that arrived from those that stand for a loss, unless it has heard them or was told.

## The first fix

Before it sends samples, the gateway lists their real stretches of zeros. It tells the leader, which keeps the list in memory until the flags are stored, and it writes a file beside its salvage file.
A successor reads both, and a fill or a close asks the leader. Frames that close while a list is on its way share the next one. Each list repeats all that is pending, so a new leader learns it too.
The leader keeps the newest 4,096 ranges of a slice. One that does not answer within 0.3 s is not waited for, since input must go on without a controller.

Three ways to keep the list on the cluster's disks were considered, and not built:

- Send those flags first. After a kill, they would call samples real that were never stored.
- Note the stretches with the controller first. One dead antenna would then cause a commit for every frame, and stop all input while there is no controller.
- Note once that an antenna's zeros are real from now on. Each packet that it loses would then need such a commit.

What was left to try was to carry the list in the samples' own blocks, which changes their stored form.

## Tests

[test_real_zeros.py](../../tests/gateway/test_real_zeros.py), [test_flags_in_blocks.py](../../tests/ingest/test_flags_in_blocks.py)

## Cost of the first fix

Only frames with real zeros pay. They wait up to 20 ms and a round trip to the leader, or 0.3 s for one that is silent. Their gateway makes up to 50 requests and unsynced writes a second, and no commit. Speed was not measured.
