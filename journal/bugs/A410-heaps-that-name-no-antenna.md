# A410: Heaps that named no antenna could be stored under another

## Who found it

A review of 572a65b0, whose manual stated it as a limit.

## How it showed, and its cause

A socket counted two antennas' heaps apart, and named each only once. After one lost heap, its packets were exactly those of a sound sender of one antenna, and three heaps were stored under the wrong one.

## Fix

No receiver can tell the two apart, so such heaps are salvaged, and the sender is named with the cure. `--inherit-antennas` admits them as before.

## Tests

[test_inherited_names.py](../../tests/gateway/test_inherited_names.py)

## Cost

spead2's default senders need `data="all"`, or that option.
