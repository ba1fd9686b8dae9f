# The harness

## A load that is never the bottleneck

Sources must make samples faster than any cluster takes them, each only for its own antennas, and a checker must later
make the same bytes for all antennas at once. A table of random bytes would repeat, and a system that served an old
frame again would pass. So a sample is a keyed hash of its number, in 16-bit lanes, with new keys for each antenna every
16,384 samples. Sixteen bits, because baseline x86-64 has no 32-bit vector multiply: this way there is no `unsafe` and
no choice of kernel at run time. Narrow sources are made several samples at a time.

`cargo run --release -p retune-formats --example noise_rate`, one core: 6.2 GB/s for 2 antennas, 6.3 for 20, 5.9 for 512.
The aim was 2, so nothing else was tried.

## Network faults without leaving loopback

Considered, and not built:

- A namespace and a veth pair for each process. The cluster then listens off loopback and so needs credentials, and
  fault runs would measure TLS where the others do not.
- A proxy in front of each node. It needs no root, but it cannot tell who is calling, and it fakes loss above TCP.

Built: one namespace for the whole trial, a group id for each process, and firewall marks that give each packet its
sender and receiver. That makes one-way cuts between any two processes possible, clients included, and the namespace's
own counter gives exact network bytes. It was first tried with nftables, whose `queue` the test kernel lacked, as it
lacked netem. The iptables target NFQUEUE was there, so delay is a thread that holds verdicts back.

A mistake on the way: FUSE admits only the exact user and group that mounted it, so the first scenario with both disk
and network faults could not open its data folders.

## What the checker may assume

Nothing of the protocols. Promise 1 speaks of two synced copies, which no client can see. The checker sees the
consequence: sources never send again what was acknowledged, so a right output proves that its input survived. That
proves little if the input was used up before the fault, so the scenarios that take disks away first pause a consumer.

Promise 3 is judged only where nothing else could have caused the stall. A node at 0.3 speed takes about half a second over
one standard frame, switch or no switch.

The tests in `crates/harness/tests/main/judge.rs` spoil a flawless record in one way at a time, and
`outside.rs` shows that each means of harm does harm.

## The drift of the main job

A random walk would make the sustained rate depend on whether the slow nodes happened to coincide in the measured minute.
So the four curves have periods that divide 60 s, and share one trough. Every minute of every seed then has a mean
capacity of 10.6 nodes and a least of 9.2. The seed moves the trough and picks the nodes. Pauses follow the law of the
queueing model that the design was chosen on.

## The search

Sources that simply send as fast as they are acknowledged would measure ingress, which then takes the processors from the
arithmetic. So the probe keeps its sources one second of output ahead of the consumers. All trials of a search use one
seed and a fresh cluster, so a single run of the checker, as long as the longest, covers them all.

Records were at first written to the disk that the nodes use. In one run on a busy machine every client and the conductor
stood still for 10 s and more. The cause was not established, but a line of record must never wait for that disk, so
records now stay in memory until a trial is over.

## First runs

All on a 32-core machine that other work kept busy, so they show that the harness works and say little about speed.

- `main.toml --undisturbed --in-memory --rate 800MB/s --hold 12`: held; p99 delay 0.58 s, 3.6 core-s a GB, 2.02 network
  bytes a byte. Three runs at 1,000 and 1,200 MB/s, with more foreign load, fell 15 to 56 s behind. Every output was right.
- Twelve fault scenarios at the small shape, run at once: in all that lasted long enough, output stopped for 40 to 100 s at
  the same moment of the wall clock, when all processes on the machine were forced onto 12 overloaded cores. Nothing was
  lost or wrong. Five of them, run again on the same seed afterwards, had no such stall. Since such runs mislead, the report
  says how much of the cluster's cores other processes took.

Two faults of the harness itself showed up in these. A scenario that was written out and read back had its allowances
rounded, so that 2 GB became 2.04. And a stall that began at one fault was also blamed on the fault before.

## Bytes between hosts, on one machine

With sources beside nodes, loopback carries both the bytes that stand for the network and those that stay on a host. The processes could count the two themselves, but a figure
that the product reports about itself proves little. Firewall counters would put a rule in the path of every packet. So the harness reads the kernel's counter of each socket whose two ends are on one host,
and takes their sum from loopback's total. Headers of those packets, and the last moments of a closed socket, stay in the figure, so it errs upwards.

`least_rights` gives the clients the credentials that the manual gives them. Until then every benchmark's sources had been members, which skip the jury.
