# What a source costs

2027-01-04. Encrypted links are read and written 256 KiB at a time, blocks are summed while they are packed, and a fast source sends on several threads.
With Gaussian noise one large source takes about 0.8 core-seconds a GB from Python, and 1.0 encrypted. The main job's 16 took 0.9 at best, and 1.45 encrypted, where the aim was 1.0.
All figures are from a Zen 5 machine whose cores other work took half to three quarters of.

## Where the time goes

`retune bench` now gives the sources' time apart from that of making up samples, and `--encrypted` runs any scenario over TLS.
A profile of the 16 sources of `main-sky.toml`, on loopback, in a test build:

| | share |
|---|--:|
| the kernel: two copies into sockets, their pages, and the receivers' side of loopback | 47% |
| packing | 20% |
| making up the samples | 10% |
| checksums | 6% |
| messages, timers and the rest | 17% |

Page faults did not show, since buffers are recycled.

| source, with Gaussian noise of rms 18 | plain | encrypted |
|---|---|---|
| the main job's 16 at 1 GB/s, in a release build; one run, and the encrypted one fell behind | 0.92 | 1.45 |
| the same at 0.5 GB/s, on a machine more crowded still | 1.50 | 2.12 |
| making up their samples, besides | 0.18 | 0.15 to 0.17 |
| Python, 128 antennas in arrays of 16 MiB, test build; four streams of 1 GiB in one process | 1.21, 0.79, 0.79, 0.69 | 1.11, 0.94, 1.03, 1.06 |

## Encryption

The cipher was already the cheapest: AES-128-GCM in aws-lc, with VAES. But rustls reads its socket 4 KiB at a time, and those calls cost more than decrypting.
A reader knows from a message's header how much is coming, and has reserved room for it. So up to 256 KiB of that is now read at once, and nothing is held between messages.
A sender seals 256 KiB for each call, where it was 64.

`cargo run -p retune-net --example throughput -- --gigabytes 2 --credentials`, old and new in turn, in core-seconds a GB:

| | receiver | sender |
|---|---|---|
| before | 0.58, 0.42, 0.40 | 0.36, 0.27, 0.26 |
| **now** | 0.20, 0.28, 0.18 | 0.28, 0.24, 0.47 |
| plain, one run | 0.16 | 0.18 |

The receiver's cost has halved. The sender's gain is within the noise. Not built: TLS in the kernel, which the test machine lacks; records of our own, which would
save a copy at each end, but are cryptography that we would have to get right; and lending pages to the socket, which cannot be encrypted, and is unsafe once a buffer is recycled.

## Threads

Making samples, packing and sending already overlapped, but all links shared one thread. `retune feed` and `retune gateway` now have up to four, as Python had.
A scenario's source gets one for every 500 MB/s. One source still packs one frame at a time, at about 0.3 core-seconds a GB, which bounds it near 3 GB/s.
That bound is worked out, not measured.

Gathering a strip from cold memory was a tenth of a source's time. The checksum now runs over each band of rows just before, which brings it into the cache, and the gathering fell to 3%.

## A second profile

2027-01-05. The 16 sources of `main-sky.toml` at 1.2 GB/s, unencrypted, on 18 cores of the Zen 5 machine while its others were busy. They took 1.03 core-seconds a GB, and 0.21 to make up the samples.
Half of the sum was in the kernel, 16% in packing and 5% in checksums. On the EPYC with AVX2 only they take 1.2 to 1.4, so the aim of 1.0 is missed there.

**Bytes that do not fit** were sought with 128-bit vectors, and with a branch for each 64 bytes. One pass with the widest vectors now marks them, and only the words that have any are visited.
These are core-seconds a GB to pack a block of 4 MiB, as the best of 200, with old and new in turn on a crowded machine:

| | before | now |
|---|---|---|
| the load test's noise, of which a byte in 128 does not fit | 0.160, 0.161, 0.203 | 0.075, 0.075, 0.081 |
| Gaussian noise of rms 18 | 0.119, 0.116, 0.113 | 0.110, 0.112, 0.106 |

**Our links were still paced, where BBR is the kernel's default.** They asked for cubic once they were connected, but Linux does not turn off the pacing that BBR turned on. It shows in a profile as `tcp_pace_kick`.
Asking before `connect` and `listen` ends it. On loopback, at 1.5 GB/s and in turn:

| | sources' core-seconds a GB | p99 delay |
|---|---|---|
| paced | 0.97, 0.95, 0.97 | 0.25, 0.25, 0.25 s |
| not paced (**kept**) | 0.79, 0.87, 0.88 | 0.23, 0.36, 0.24 s |

We feared that unpaced bursts would lose more packets on real links. But [two pairs of trials](many-sources.md) there had less delay without pacing.

## Gaussian load

`main-sky.toml` needs true tails, since packing depends on them. A sum of four even bytes stops at 3.5 standard deviations, and would pack too well.
An inverse distribution function needs a logarithm for each byte. So a token is the sum of four stretches of ready-made noise of half the rms, whose starts are drawn for each token.
`cargo run -p retune-formats --example noise_rate`: 14 GB/s on one core for 128 antennas, 6.9 for 20, and 1.6 for 4. The price is a lasting correlation of about 1% between antennas.
