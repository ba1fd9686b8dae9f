# A102: A heap that names no antenna can be stored under another

## Status

Open.

## Who found it

The design of [the decoder](../gateway-decoding.md#an-antenna-that-is-named-once) left it, and an audit of the promises listed it. A later test showed it on real processes.

## How it showed, and its cause

It breaks P101, and takes a sender that names its antennas only once, and lost heaps that it does not show by its heap numbers.
One socket sent for two antennas, and counted each one's heaps apart. The heap that named antenna 0 was lost, and antenna 1 fell silent after the heap that named it. Antenna 0's later heaps were stored as antenna 1's, and flagged as real.
A sender that restarts on the same port with another antenna does the same, if it replays its numbers and timestamps and just the heaps of its earlier life are lost.

## Fix

The packets that arrive are byte for byte those of a sound sender of antenna 1, which the test's control sends. So the only fix is to inherit no antenna.
That was not done: it would bring back the loss in [A32](A32-antenna-named-once.md), since spead2 by default names the antenna only in its first heap.

## Tests

[test_gateway_names.py](../../checks/finds/gateway/test_gateway_names.py)
