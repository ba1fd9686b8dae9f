# Narrow blocks: idle grants, credit and rounds of votes

With 171 sources of three antennas, a frame is 171 blocks of 384 KiB. Each took ten messages, and twenty with a jury.
Sources that were short of processor time also made throughput collapse.

Figures from real processes come from four cores of a shared Zen 5 whose load average was 100 to 400. They are noisy, and every run of the comparison is listed.
"The model" is `crates/sim/src/scale`, whose counts are exact and whose times are not measurements.

## The collapse

A grant held its place in the window until it was used, or for a second. Sources that waited for a processor held all 22 places, so those that were running could not send.

| option | outcome |
|---|---|
| Let grants lapse in 40 ms. | An earlier trial held 440 of 450 MB/s. But a full window takes longer than that on a real link, so every grant would lapse. Not built. |
| Pace grants at the measured rate. | That rate falls both when the link is slow and when senders are idle, and the two need opposite cures. Not built. |
| Have the source say that it has begun. | One more message for each copy. Not built. |
| **Count only senders whose bytes move.** | Chosen (6a57d3a1). The shell already counts the bytes of each link. |
| Let a starved source hold only a few unsent blocks. | A source that feeds 200 nodes needs many offers at once, and its buffer must ride out outages. Not built. |

It still has timeouts, of 10 ms to begin and 150 ms to get further, but they only say whether a sender uses the link. It keeps its grant.
The window also grew from 8 to 16 MiB.

In the model, 171 sources that each run for 3 ms in every 200 deliver 11 of 50 frames with the wider window alone, and at least 45 with the metering.
With 171 real sources moved onto one core and offering 150 MB/s, the old code fell to between 17 and 38 MB/s for eight seconds. The new code, with credit too, stayed at 97 or more and kept the core busy.
That is one run of each. A sixth of that core still went on faulting in pages for the growing backlog, so it is not shown to be within a tenth of its capacity.

The first version read every link's counter at every tick, which took 8 to 11% of a node's time among 256 to 375 nodes. Now only senders with grants are metered.

## Fewer messages

| messages for each block, in the model | without the jury's | the jury's |
|---|--:|--:|
| before, by construction | 10 | 10 |
| 16 sources, fast links, no homes | 6.6 | 6 |
| the same with homes | 6.3 | 6 |
| 171 sources with homes on 24 nodes, links of 400 MB/s | 7.8 | 6 |

The model counts the sum, and the jury's six are by construction. The aim was four. A home's receipts, its acknowledgements, ballots and votes go in bursts that share a packet, but packets were not counted.

- **Standing credit** spares the offer and the grant. A home gives 64 blocks of it. Other sources share what the link carries in 25 ms, since [unbounded pushing collapsed](dealing.md) on real links.
  One block in eight is offered all the same, or a node could not time its link. A refused block is offered again to the same node, because an offer can wait there.
- **The first receipt rides on the second copy** if it has come by then, which spares an acknowledgement. Nothing waits for it.
- **Only a quorum of jurors is asked,** and the rest after 40 ms. A busy source asks in rounds of 20 ms. Each block still has its own votes, so the promise is unchanged.
- **Grants that nobody asked for** were not built. They save only the offer. Sources that are at different frames would collect them, and then send in a burst.

These were not timed one by one, since the noise was greater than any one of them.

## Cost

In core-seconds a GB, encrypted, in alternate runs. The new build is f25a78f8, so it includes the faster kernels, the larger TLS reads and grouped syncs, but not shared memory.

| | bccd3e95 | new | new, with a jury |
|---|---|---|---|
| two nodes, `main-narrow.toml` at 130 MB/s | 17.1, 8.5, 13.8 | 9.5, 6.4, 7.6 | |
| one source at 234 MB/s, with no home | 1.51, 1.56, 1.66 | 1.38, 1.28, 1.57 | 1.37, 1.77, 1.44 |
| its three nodes, under a trivial program | 5.4, 5.7, 5.7 | 4.5, 4.6, 5.8 | 4.8, 5.6, 5.4 |

The first row proves little. Starting 171 sources left a backlog, and the old code collapsed in its first and third runs. In the second pair both were catching up, and the ratio was 0.75.
Most runs with one source fell short of its rate.

What remains of a jury's cost is mostly BLAKE3: 9% of the source's profile, and 7% of the nodes'. Each holder must hash its own copy, or the source could give them different bytes.

In a node's profile the state machine took about a third of the event loop, and no step over 5%. The end of the input is no longer sought among all sources for each block,
what tasks hold is counted once a turn, and a source looks less often at blocks that have waited long. A standby still sums a frame's blocks at each tick, which is 2% of the loop.

## Late senders are not a slow link

On 24 machines with 168 sources, three nodes were called `slow link` and dealt nothing. The estimate let any one block add half a frame's time, which suits a few wide blocks.
With narrow ones each straggler added that much. A block's wait now counts only in proportion to the bytes that are moving beside it.
This cause was found by reading the code and is shown by a unit test. It has not been confirmed on those machines.
