# SPEAD out over UDP

2027-01-08. Figures are the reader's core-seconds a GB, from `python bench/features 'SPEAD over'`, on a crowded Zen 5. Each gives the best and the worst of three rounds.

## The problem

The reader made a system call for each packet. With packets of 1,472 bytes, that cost ten times what a bare loop takes to receive the bytes over TCP and send them on.

## The change

Packets of one size now leave together, up to 64 KiB in a call, by the kernel's segmentation offload. A heap's packets are also cut straight from the token, where before it was first copied whole.
The two changes were timed only together.

| packets | before | after | the bare loop |
|---|--:|--:|--:|
| 1,472 bytes | 5.58 to 6.92 | 1.16 to 2.72 | 0.44 |
| 8,972 bytes | 1.26 to 3.08 | 0.90 to 2.08 | 0.43 |
| over TCP, which has only the second change | 0.82 to 2.10 | 1.34 to 2.82 | 0.53 to 0.58 |

**The aim of 0.5 was missed.** Reading the same output into Python, with nothing sent, already takes 0.5. In a profile, the largest item was the first touch of the reader's window of answers,
which a run of 0.5 GB does not repay. On this virtual machine that cost varies severalfold, which is the likely cause of the wide ranges. Next came the copy into the kernel and the copy into packets.

On a less crowded host, the three rows then took 0.76 to 0.92, 0.83 to 1.08, and 0.73 to 1.03.

The receiver had `UDP_GRO`, so nobody cut the batches up. On a real link the network card or the kernel must, and we have not timed that.

## Options, weighed on paper

- `sendmmsg` saves the calls, but each packet still goes through the whole network stack.
- `quinn-udp` has the offload, but forbids fragments. Today `--packet-bytes` may exceed the link's MTU. The kernel refuses to segment such packets, so after one refusal we send them one by one, as before.
- Pointing the call at headers and token in turn would save the copy into packets, for two vectors in each packet.

The pace is still kept packet by packet, and a batch leaves before each sleep. So bursts are no longer than they were.
