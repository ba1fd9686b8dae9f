# A102: A heap that names no antenna can be stored under another

## Status

Fixed for senders without descriptors. For those with them it is [a limit](../../docs/gateway-reference.md#limits), since no receiver can both end it and take spead2's default sender.

## Who found it

The design of [the decoder](../gateway-decoding.md#an-antenna-that-is-named-once) left it, and an audit of the promises listed it. A later test showed it on real processes.

## How it showed, and its cause

It breaks P101, and takes a sender that names its antennas only once, and lost heaps that it does not show by its heap numbers.
One socket sent for two antennas, and counted each one's heaps apart. The heap that named antenna 0 was lost, and antenna 1 fell silent after the heap that named it. Antenna 0's later heaps were stored as antenna 1's, and flagged as real.
A sender that restarts on the same port with another antenna does the same, if it replays its numbers and timestamps and just the heaps of its earlier life are lost.

## Fix

Take two sockets, which both number heaps from 1. `x1` to `x4` are any samples.

| heap number | timestamp | a sound sender of antenna 1 | a sender of two antennas, which counts for each |
|---|---|---|---|
| 1 | 0 | names antenna 1, with `x1` | names antenna 1, with `x1` |
| 1 | 0 | | names antenna 0. **This heap is lost** |
| 2 to 4 | 1,024 to 3,072 | no name, with `x2` to `x4` of antenna 1 | no name, with `x2` to `x4` of antenna 0 |

The same bytes arrive from the same address at the same times, however long both go on. Samples are noise, and descriptors hold no values, so neither shows an antenna.
Any receiver therefore does the same in both cases. If it stores heaps 2 to 4, it is wrong in the second. If not, it refuses the first. The test and its control are these two senders.

| rule | outcome |
|---|---|
| Never inherit, or only with an option | Right, but spead2's default sender has only its first heap stored. The released manual allows that sender, and [A32](A32-antenna-named-once.md) demands that it keeps its samples |
| Hold such a sender back for longer, as for [A95](A95-unheard-descriptors.md) | Nothing that arrives later differs |
| Inherit only once every other antenna has been heard from another socket | One dead digitiser would have all the others refused |
| **Inherit only if the sender began with descriptors** | Chosen. spead2's default sender does, and its stream numbers all heaps in one series. Both senders above now have heaps 2 to 4 salvaged |

The table's two senders remain the same if both begin with descriptors. So the promise is only for sockets that number their heaps in one series, and do not replay those numbers and timestamps for another antenna.
A sender that names its antenna in every heap, as the manual's does, is never affected. Nor is a socket that counts all its heaps from 1 and does not restart, since a loss then leaves a gap.

## Tests

[test_inherited_names.py](../../tests/gateway/test_inherited_names.py) and [naming.rs](../../crates/formats/tests/main/spead/naming.rs)
