# B76: With no leader, restarts of etcd's members spread one member's damage to all

## Who found it

The fix of [A73](A73-one-flipped-bit-in-one-member.md) foresaw it.

## How it showed, and its cause

The controller was paused, and etcd's own leader had a flipped bit. The other two members restarted in turn. Each gave up its data, and was sent the damaged database.
With the bit in a record, no sound copy was left. With the bit in the head, that member had missed a commit, and now all three lacked it under a valid checksum.

## Fix

Before a member gives up its data, it reads the other voters' records. It repairs any that fail their checksum or have missed a commit, from one that is sound.
If none is, it keeps its data. `retune etcd`, `retune rejoin` and `retune up` share this step.

An independent test at 9fe87465 flipped a bit in the key of the checksum, which then read as absent. That now counts as damage if a member with the same head has one that fits.

## Tests

[test_damaged_etcd.py](../../tests/control/test_damaged_etcd.py)

## Cost

A rejoin reads all records twice from each other voter. A frozen member of five delays it by 8 s. If the others differ and none can be verified, it waits for a leader or a person. Speed was not measured.
