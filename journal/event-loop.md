# What a node's event loop costs

**The problem.** On 200 small machines a node's event loop took 2.9 core-seconds a GB, and every packet and wake-up cost the virtual machine more besides.
With 171 encrypted sources on one machine, a node took 2.0 beyond its kernels. The aim was 0.8.

## Naps

A thread that many links keep waking now sleeps for up to 4 ms, and then handles all that has come ([pace.rs](../crates/net/src/pace.rs)). The nap is 40 µs for each link
that was heard in the last half second, and there is none under 1 ms. So a cluster with few links, whose processes may wait for each other at every step, is not slowed.
Nodes, controllers, narrow sources and the command's readers all do this.

## Fewer acknowledgements

After a pause, Linux acknowledges every packet. A link to another machine now turns `TCP_QUICKACK` off whenever it answers a burst.
That must follow the answer and not the block, since Linux turns it on again when an acknowledgement has waited for 40 ms.

## Measured

Both changes together, off and on in one build, in three alternate runs on 32 quiet cores of an AMD EPYC without AVX-512. The links were those of the lab, with round trips
of a few ms, and blocks were still offered and granted. Outputs were not checked in these runs.

| | without | with |
|---|---|---|
| **171 sources, three nodes, 450 MB/s** | | |
| a node's sleeps a second | 547, 606, 599 | 202, 200, 206 |
| its loop, in cores | 0.320, 0.287, 0.307 | 0.282, 0.295, 0.274 |
| the same over its kernels' time, which evens out the machine's speed | 1.06, 1.04, 1.07 | 1.01, 0.94, 1.00 |
| its bare acknowledgements for each block | 3.58, 3.61, 3.65 | 3.02, 3.00, 3.12 |
| the controller, in cores | 0.181, 0.154, 0.169 | 0.124, 0.138, 0.124 |
| p99 delay, ms | 580, 566, 559 | 566, 574, 535 |
| **one source, 64 nodes, 234 MB/s** | | |
| the source's sleeps a second | 534, 554, 510 | 351, 342, 358 |
| its cores | 0.536, 0.501, 0.559 | 0.469, 0.534, 0.467 |
| bare acknowledgements for each block | 3.85, 4.07, 3.95 | 3.95, 3.93, 4.29 |
| median delay, ms | 38, 37, 41 | 40, 44, 39 |

**Wrong guess:** we expected naps to save a third of the loop, by keeping its code in the cache. They save a fourteenth. On crowded cores they save nothing, since a thread
that waits for a core gathers its events anyway.
