# The layout is stated

A gateway reads a sender's bytes as samples of one layout. If the sender has another, such as offset binary or 16-bit numbers, the stream gets wrong samples that are flagged as real.
SPEAD's descriptors state the layout, but they are optional, and spead2 sends them only once unless it is told otherwise.

## The problem

Up to c374c22e, a gateway waited 2.5 s for a new sender's descriptors, and then believed it. Two bugs remained, and each fix of one widened the other.

- [A95](bugs/A95-unheard-descriptors.md): descriptors that came after the wait left wrong samples in the stream.
- [B89](bugs/B89-a-kill-while-descriptors-are-awaited.md): a kill during the wait lost up to 2.5 s that were only in memory.

No wait can end both, because these two senders are the same to a receiver until time `T`, for any `T`:

| | before `T` | at `T` |
|---|---|---|
| a sound sender | heaps of 2,048 bytes of noise | describes them as `i8[1024][2]`, or never does |
| a wrong sender | heaps of 2,048 bytes of noise | describes them as `i16[1024]` |

Descriptors from another socket of the host have the same flaw. A stray that describes another layout sends what a digitiser does that announces a change ([F27](bugs/F27-stray-descriptor-refuses-for-good.md)).

## The options

| option | outcome |
|---|---|
| Wait, and then believe | A95 and B89 |
| Log the waiting samples for a successor | Built as 3042e733 and undone. A sender that was mended during the outage had about 60,000 wrong positions flagged as real |
| Always demand descriptors | Firmware that sends none never works, and a restarted gateway cannot use spead2's default sender |
| Believe a socket's own descriptors, or the operator | Chosen. katgpucbf also takes its layout from its settings |

## The design

A socket's samples are used if its own descriptors fit, or if the operator gave `--layout`. No time enters that rule.

**The slice's record keeps the sockets that fit,** as six bytes of a digest of the address, the port and the layout. So a standby or a restarted gateway on any machine goes on with a sender that described itself once.
The file of refusals could have held them too. But it belongs to one folder and outlives the run, so a port that was reused months later would have been believed.
The active gateway writes the record without waiting for the answer. A mark of the usual kind waits until all input is acknowledged, which may never be so in a fast stream, and it would stop input while there is no controller.

**Other samples are salvaged at once, with their position.** To salvage the datagrams as they came would have been simpler. But `dump` would then have had to decode them with no run's tag, no wrap of the timestamp and no clock, and could have merged another run's samples.
So the gateway locates them as it does all others, lets them vote for the clock, and marks the fragment as undescribed. `dump --salvage` merges those only with `--layout plain`.
The file also notes each sender whose descriptors contradict the layout, and the dump doubts that sender's undescribed samples whatever the operator says.
A later gateway's `--layout` does not count for that, since the sender may have been mended in between.

The hold of 0.1 s for a new sender's first packets went too. A packet now waits only for the other packets of its own heap, if that heap has descriptors.

## What it costs

- Firmware without descriptors needs `--layout plain`. With it, a sender of another layout is misread until its descriptors come, where the wait used to cover 2.5 s.
- A socket that changes its layout and does not say so, or says so while no gateway listens, is still misread. It sends just what an unchanged one does.
- For each packet, the decoder reads one more flag of its sender. The lookup of the host's describer and the entry in the table of waiting senders are gone.

## An independent test

It ran for half an hour on real processes, at 0532dc5c and then at 9b409efb, with four antennas at a low rate. It checked the stream, its flags, the salvage files and dumps against what was sent.
A gateway that was killed was excused its last 3 s, and what the cluster had not acknowledged 2 s before.

| what ran | what was seen |
|---|---|
| 93 runs with 1,223 faults: kills with and without the leader, stops, pauses, standbys, lost nodes and disks, fills, and senders that changed their port or layout. Some had `--layout`, and some only the right to feed | Of 154,375 heaps, none was lost. No wrong sample was real, and nothing hung. All 1,014 undescribed heaps that were counted came back in a dump or its `.doubted` file. |
| 33 runs of VDIF with 300 tries to `replace` the `unpack` beside such faults, of which 208 were taken. Also kills of the command, the leader and the gateway inside the fence | Of 58,572 frames, none was lost or misread. |
| spead2's senders on new ports, and on the same port for another antenna | No sample was wrong. `status` and the alert's metric named each sender that could not be used. |
| A contradiction while no controller ran, and then a gateway with another folder | [A130](bugs/A130-a-refusal-while-no-controller-runs.md) |
| A contradiction of `--layout` while a lone gateway still held that sender's samples | They were stored as real. That is the stated cost, but c374c22e took them back. |
| New descriptors of a socket that had fitted, of which the packet with the samples' type was lost | It was still believed, as if it had sent none. |
