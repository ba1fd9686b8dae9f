# A wide source on many threads, and what a narrow one costs

2027-01-10. Costs are core-seconds a GB. "Zen 3" is a virtual machine with 32 hardware threads and AVX2 only, which ran nothing else of ours. "Xeon" is an Emerald Rapids that was full of other work.
Links are encrypted, samples are Gaussian noise of rms 18, and data folders are in memory. Old and new took turns, and outputs were checked in every run.

## The problem

One `feed` or Python source read or copied a frame, packed it, and only then began the next. So it stopped near 2 GB/s, and the aim is 5.
A source of three antennas took 3.1 beside each of 200 nodes, with the making of its samples, and the aim is half of that.

## A wide source

- Up to eight whole frames are made and packed at once, and reach the state machine in order. Gateways use the same [packers](../crates/client/src/packers.rs).
  A piece of a frame, or a mark, waits for them. We chose this over sharing one frame among cores, which needs a copy to join its pages.
- Frames that are being packed count against the window, so it still bounds memory.
- The window is what was acknowledged in the last quarter of a second, from 256 MiB to 2 GiB. It shrinks only after a frame was let in, since Python has by then been promised room.
- Four threads read a large frame, and links have up to eight.

`bench/wide_source.py 12` sends 12 GiB to 12 nodes on the same Zen 3. The time runs from opening the source to closing it.

| | c374c22e, GB/s | now | c374c22e, cost | now |
|---|---|---|---|---|
| `feed` | 1.45, 1.54, 1.50 | 2.58, 3.03, 3.17 | 2.3 to 2.4 | 3.2 to 3.4 |
| Python | 1.60, 1.55, 1.58 | 2.79, 3.46, 3.03 | 1.8 to 1.9 | 2.3 to 2.6 |

**That is twice the rate, and 5 GB/s is missed.** The changes were not timed one by one, and the new build also has [another cipher](link-threads.md). On a busier host, `feed` sent 2.2 to 2.7.

The source and its nodes take about 6 between them, so 3 GB/s keeps 18 hardware threads busy, on what we suppose are 16 cores. Each byte then costs a third more than at half the rate.
These are shares of all processor time, from a profile of both senders on that busier host:

| | share |
|---|--:|
| the nodes | about 45% |
| the source: copies in and around TLS, and Python's own | 9% |
| copies into sockets | 6% |
| gathering strips from wide rows | 5% |
| the cipher | 4% |
| the rest of packing | over 3% |
| checksums | 3% |
| `feed` alone: reading its file twice, and its digest | 6% |

`feed` hashes a file before it sends any of it, so that an interrupted feed can be recognised. By `top`, that takes about one second of these runs' four. We have not tried a source with a machine to itself, where 5 GB/s would need about a dozen of these threads.

| also tried | without | with | kept |
|---|--:|--:|---|
| Python's copy on four cores (the commit "Copy a Python source's large arrays on several cores"), GB/s on different hosts | 2.8 to 3.5 | 2.9 to 3.0 | no |
| putting eight strips back into rows of 512 antennas together, in a bare loop on the Xeon | 0.52 | 0.20 | yes |
| gathering eight strips from those rows together, likewise | 0.30 | 0.26 | no |

**Wrong guess:** Python's thread was always busy, so we took its copy for the limit. Sharing it out only raised the cost, to 3.1.

## A narrow source

One source of three antennas sent 600 blocks a second to 16 nodes, whose program keeps one sample a frame.

| | c374c22e | now |
|---|---|---|
| Zen 3: making samples | 0.72, 0.67, 0.69 | 0.12, 0.12, 0.13 |
| the rest | 2.20, 2.04, 2.10 | 1.88, 1.82, 1.86 |
| Xeon: making samples | 0.83, 0.79 | 0.12, 0.13 |
| the rest | 1.47, 1.36 | 1.55, 1.57 |

**So it costs 0.7 of what it did, and the aim of a half is missed.** Blocks were still offered before they were sent. On a busier Zen 3 the rest took 2.0 to 2.3.
Its fall there is probably the cipher's. We did not find why it rose on the Xeon, where the rise is spread over the kernel, the links and the protocol.

| on the Xeon, now | cost |
|---|--:|
| the kernel, mostly for the pages of sockets and copies into them | 0.50 |
| the cipher | 0.23 |
| copies around it | 0.18 |
| packing | 0.22 |
| checksums | 0.05 |
| links, the runtime and allocation | 0.19 |
| the protocol | 0.08 |
| the client and the benchmark's record | 0.05 |
| making samples | 0.11 |
| others | 0.12 |

The first five grow with the bytes, and are alone over half of the old cost. Such a source runs on one thread, so it has no hand-overs to save.

### Making samples

A token is the sum of four stretches of ready-made noise, and their starts were drawn for each token. A narrow source so paid for a draw and four loads to get six bytes.
Starts now follow a fixed shuffle for 64 tokens, and only the place in the shuffle is drawn. A narrow source keeps its own columns in that order, and adds whole vectors.
Each sample is still a function of the seed and its place, and there are still 2⁴⁸ draws. By our estimate the price is a lasting ripple of 6% in the spectrum. Wide sources cost what they did.

| on the Xeon | making |
|---|--:|
| a draw for each token | 0.77 |
| one for 32, and the block made when it is due, not a sleep earlier | 0.24 |
| one for 64, with the whole loop compiled for the processor | 0.12 |

Trials on many machines drop the record's line for each frame, which carried this cost. It now has a line of its own, four times a second.
