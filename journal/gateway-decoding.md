# What a gateway believes of a packet, and what it does with the rest

## The problem

An independent tester used spead2 as its manual suggests, and got wrong samples flagged as real
([A32](bugs/A32-antenna-named-once.md), [A33](bugs/A33-descriptors-ignored.md)). Other valid heaps were lost
([B40](bugs/B40-heaps-with-no-size.md), [B41](bugs/B41-heaps-of-unknown-items.md)).
Each time, the gateway had filled in something that the packet did not say.

A datagram now either says where its samples belong, or is refused with a typed cause and salvaged unchanged.
Except where numbers are given, the options below were weighed by argument, and only the chosen one was built.

## Descriptors: refuse, and never convert

| Option | Outcome |
|---|---|
| Ignore them | A33 |
| Convert byte order and axes as they say | spead2 sends descriptors once. A big-endian sender would pass commissioning, and be silently misread from the first restart of its gateway |
| Demand them | A restarted gateway or a new standby streams nothing until they are repeated, and firmware that sends none never works. This is `--require-descriptors` |
| **Refuse any other layout than the input's** | The fault shows in the first second, and is cured at the sender. After that, missing descriptors do no harm |

Other layouts belong in the gateway's options, where a restart cannot lose them. `spead::Layout` is the place for those.

The network may put descriptors behind the first samples. So a new sender's packets are held for 0.1 s, or half of `--wait`, unless its descriptors come sooner.
So are packets that follow the start of a heap with descriptors. The state machine's time never passes a held packet, so holding makes nothing late.

One limit remains. Samples that come more than that before a sender's first descriptors, or after a change whose descriptors were lost, are read in the input's layout.

At first only the input's own axes were taken. An independent tester tried 44 settings of spead2, and 10 whose bytes were right were refused: flat arrays (as our own benchmark had),
axes run together, structured types, and PySPEAD's descriptors. Nine are now taken. A flat array says nothing of axes, so for those it counts as no descriptor,
and a digitiser of real samples that feeds a complex input is not caught. The tenth, `[samples * antennas, 2]`, stays refused, since it is also what a wrong `--heap-antennas` looks like.

## An antenna that is named once

| Option | Outcome |
|---|---|
| Absent means 0 | A32 |
| The sender's last name stands, as SPEAD says | Wrong if the heap that named another was lost, or if one socket sends several item groups |
| Never inherit | Exact, but spead2's default streams only its first heap |
| Inherit across a loss, if timestamps and heap numbers advanced together | Survives loss, but cannot tell a lost heap of samples from a lost change of antenna |
| **Inherit along an unbroken chain** | Works on a network that loses nothing. At the first loss the sender is salvaged and named |

The chain must reach back to the sender's first heap, since a lost one may have named another antenna of the same socket. A sender that counts from 0, or for each antenna,
hides that loss. So the first unnamed heap is held for 0.1 s, and a second heap of the same time ends all inheriting.
Since [A102](bugs/A102-an-antenna-is-inherited-wrongly.md), the chain must also begin with descriptors.

Two cases get past this. A socket that hides the loss in that way also loses the second heap, or sends it later than that. Or a sender restarts on the same port with another antenna, replays both its old timestamps and its old heap numbers, and loses exactly the heaps that its
earlier life had sent. The packets that arrive are then those of a sound sender.

## Joining by heap number

In a model with restarts and loss, joining stored wrong samples in 476 of 1,000 seeds. It remains as `--join-heaps`, for firmware that cannot repeat its pointers.
It gives a heap up when a packet overlaps it with other bytes, has another timestamp or size, or follows a pause of `--wait`. A quicker restart that loses just the right packets still gets through.

## The salvage file

- An unstamped packet is useless alone, since its heap's timestamp is in a packet that was *not* refused. So the decoder keeps the last 256 such first packets and descriptors,
  and writes a sender's before its next refusal. spead2 then reads whole heaps from the file. Senders that repeat their pointers cost no copy.
- Samples with a place are written as heaps of one packet, with their position and a tag of their run. Every run starts at position 0, and files pile up in one folder,
  so without the tag a dump could be filled from another observation.
- `dump --salvage` goes by the stored flags and not by zeros, and leaves out samples that were early or conflicting.
- Headers are always IPv4, so that one reader serves every site.

## What failed

- **Dividing `--buffer`.** At first the source's copies, the decoder and the salvage queue took a quarter of it. Two tests that fill it to 89% and 96% then overflowed,
  and with a small buffer the queue's sixteenth lost 12 packets on a busy disk. They now come on top: a quarter of `--buffer` at most, but no less than 64 MiB.
- **Dropping another slice's packets before the state machine.** On a shared multicast group, that sender's stop heap no longer ended the stream. [B17](bugs/B17-old-stop-heap.md) had recorded the same trap.
- **A warning for every salvage.** Each takeover salvages a few frames that the standby cannot confirm, so sound runs were full of warnings.
  A sender with stray packets is now named only after 16 of them, or 0.4 s.

## Size

The rebuilt gateway was meant to be smaller than the old one. It is not. These are lines without tests, when it first ran:

| Part | Old | New |
|---|--:|--:|
| `formats/src/spead` | 1,480 | 1,362 |
| `client/src/gateway` | 2,712 | 2,253 |
| `gateway` and `array-clock` | | 2,121 |
| All | 4,192 | 5,736 |

About 1,100 of the new lines do what the old gateway did not: they read descriptors, follow an antenna's name, write and merge the salvage file, and name unusable senders.
The estimate had left those out, and had put the state machine at 600 lines.
