# B52: A node's restart raises the limit on ingress, so a later loss cannot be repaired

## Who found it

An independent test of storage, at d8f0b98b.

## How it showed, and its cause

A node came back with copies that had been restored elsewhere. What packing had saved on those counted as room, so the limit went from 403 frames to 509. It never falls, and after a later loss 126 blocks stayed single.

## Fix

Savings count only as far as all that the nodes store is less than two unpacked copies of the acknowledged input.

## Tests

[test_room_by_host.py](../../tests/storage/test_room_by_host.py)

## Cost

While there are third copies, packing raises the limit later.
