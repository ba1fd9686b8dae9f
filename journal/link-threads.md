# Link threads, and the cipher for AVX2

**The problem.** One thread did all of a node's sockets, TLS and checksums, and ran its state machine. With one beam, two nodes of eight cores delivered
1.6 GB/s. That thread was 93% busy, and each node used 2.6 cores.

## The choice

Connections and the state machine already met only through channels. So a node with more than four cores runs its connections on a pool of half as many
threads, up to eight. The state machine keeps its own thread and its own timers. A smaller node is unchanged, since a pool adds a wake-up to every message:
in a probe it cost a node of one core 8%.

| option | verdict |
|---|---|
| Run the whole node on a runtime with several threads, as the probe did. | The state machine's timers would then wait for a busy link thread. Not kept. |
| Move each connection to the pool once its measured load is high. | Not built. Spreading a table would move the links of a small node for good, so it would need the rule by cores as well. |
| Give each thread fixed connections. | Not built. Sources differ in width by a factor of 32, and work stealing evens that out. |

aws-lc has vector AES code only for AVX-512, and `ring` only for AVX2. A processor with VAES and without AVX-512, such as Zen 3, now takes `ring`'s cipher.
Handshakes stay with aws-lc. In a probe with AVX-512 off, a GB took 0.22 to 0.31 core-seconds with aws-lc and 0.13 with `ring`.

## Measured

Two nodes of eight cores, `main-sky.toml` with one beam, encrypted and flat out for 7 s, on 32 quiet cores of an AMD EPYC without AVX-512. Runs alternated, and every output matched.

| MB/s | c374c22e | both changes |
|---|---|---|
| folders in memory | 1,601, 1,687, 1,707 | 3,384, 3,413, 3,413 |
| both folders on one virtual disk | 1,649, 1,572, 1,630 | 2,349, 2,426, 2,243 |

In memory a node then used 6.6 of its 8 cores: 2.0 for links, 0.7 for the writer, 0.24 for the state machine, and the rest for kernels.

The two changes were not timed apart here. The aim of 4 GB/s was missed, and on disk so was that of twice the rate. There the two nodes wrote 3.8 GB/s to the one disk, while each writer used 0.08 cores.
An earlier probe took 3.9 to 5.3 GB/s from a virtual disk with one writer, and no more with four. So the disk is the likely limit.

## Not built

A store still has one write in flight, in one file. No disk at hand could show a gain from more. Several drives for a node would need either a store on each, whose memos, headroom and witnesses must agree,
or stripes with a record of which drive is which. The second is what the system's own RAID does. [The first was built later.](several-drives.md)

## Not measured

A node of 16 cores was not compared with 16 nodes of one. The benchmark needs two nodes, so that takes two of 16 against 32 of one, and cores for the sources besides.
Sixteen nodes of one core delivered 2,030, 1,946 and 2,122 MB/s with the standard chain, encrypted and in memory, on the same kind of machine.
