# B62: Right packets missed the stream

## Who found it

An independent test of the gateway at d8f0b98b.

## How it showed, and its cause

Gateways linked only if their whole layouts were equal, so a new id in another slice cut off a standby.
A packet that the rest of its heap had overtaken set the array clock back, so that heaps which outlast `--wait` counted as early.

## Fix

From cluster version 30 on, a link compares only what places its own slice's bytes. A packet does not replace the vote of a later one of its heap.
To vote with the end of the heap, as was suggested, would put the clock ahead of a sender that paces its packets.

## Tests

[test_standbys_of_slices.py](../../tests/gateway/test_standbys_of_slices.py), [test_odd_senders.py](../../tests/gateway/test_odd_senders.py)

## Cost

None is known. Speed was not measured.
