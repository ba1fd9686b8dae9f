# What a byte costs on the wire

**The problem.** One crossing of the network was measured at twice the cost of all the arithmetic, and nodes
are held to one core. So the processor time of sending and receiving decides the sustained rate.

**The design.** One task for each connection, on the thread of the shell that owns it. A body is written
straight from its buffer, in one vectored call with whatever small messages have gathered. It is read
straight into a recycled, page-aligned buffer, which the disk and the kernels then use as it is. Only its
first 4 KiB, which arrive with the head, are copied. A timer is set only when a read or write has to wait.

## Waking less often

A reader knows from the header how much is coming, and says so with `SO_RCVLOWAT`, up to a cap. Measured with
`cargo run -p retune-net --example throughput -- --gigabytes 3 ...`, rebuilt for each cap. These are loopback
figures, from optimised test builds, on a machine that was compiling meanwhile. Three alternating runs each.

| cap | one link, one 4 MiB body at a time: receiver's core-s/GB | its sleeps/GB | 4 links, 4 bodies each: core-s/GB |
|---|---|---|---|
| none | 0.145, 0.149, 0.163 | 2,660 to 3,137 | 0.160, 0.217, 0.149 |
| 256 KiB | 0.131, 0.132, 0.161 | 1,882 to 2,259 | 0.181, 0.215, 0.143 |
| 1 MiB | 0.109, 0.115, 0.148 | 722 to 969 | 0.172, 0.127, 0.102 |
| **4 MiB** | 0.096, 0.099, 0.098 | 477 | 0.145, 0.115, 0.103 |

The sender took 0.20 to 0.35 core-s/GB whatever the cap. With 512 KiB bodies on 16 links the sleeps halved,
but the gain in time (0.135 to 0.146 without, 0.125 to 0.134 with) is near the noise.

I had guessed that 1 MiB would be best, because larger batches would fall out of the cache. They did not cost
more, so the cap is 4 MiB. The price is that a body's copy no longer overlaps its arrival. Packets on loopback
are 64 KiB; with smaller ones there should be more wake-ups to save, but that was not measured.

Socket buffers are left to the kernel. Setting a size turns its own tuning off, and is limited to a value
that is far lower on most machines; the low-water mark makes it grow the buffer anyway.

A message that takes over half a second goes back to waking for every packet. Otherwise a slow link could
not be told from a stalled one.

## Encryption

Same command, 4 links, with the cap at 1 MiB. AES-128-GCM, through rustls and aws-lc.

| | receiver, core-s/GB | sender, core-s/GB |
|---|---|---|
| no credentials | 0.129, 0.162, 0.151 | 0.249, 0.262, 0.309 |
| `--credentials` | 0.505, 0.342, 0.335 | 0.446, 0.457, 0.452 |
| `--credentials --plain-bulk` | 0.144, 0.163, 0.143 | 0.263, 0.302, 0.330 |

Encryption about doubles the cost of a crossing. With `encrypt_bulk = false` a link drops TLS altogether once
both ends are authenticated. Keeping the heads encrypted between plain bodies would need record handling of our
own, and would protect little while the data itself could be forged. Links with controllers always stay encrypted.

## Bounded memory, without letting one peer block the rest

Large messages of all links share one allowance while they arrive. That alone would let a few peers that
stop in mid-message starve everyone, for as long as the time limit. Shortening the limit would instead cut
links at every pause. So a stalled message is given 30 s if nobody is waiting for its room, and between 1 and
2 s if somebody is. Small messages need no room at all.

An open connection costs about 21 kB, both ends together and with a 4 KiB body on its way (peak resident memory of the
example with `--links 2000` against `--links 1`). With 4,000 dials at one instant a link was lost. The likely cause is by
design: beyond 2,048 unfinished handshakes a listener drops the oldest, and its owner has to dial again.
