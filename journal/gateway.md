# How a gateway settles what arrived

## The problem

Promise 4 says that ingress slows or refuses, and never drops. Digitisers send UDP and cannot be slowed. Which packets
arrived is also the one thing in the system that cannot be computed again, and yet a position must have one content for ever.
So one process decides, once, and its decision is stored as input. The options below were weighed on paper, except
where there are figures.

## Where the flags go

| | against it |
|---|---|
| a reserved sample value, such as -128 | every kernel must test for it, and real samples have it |
| a mask beside each block, known to the store | a second kind of data for repair, snapshots and every stage to carry |
| the gateway's own log | a consumer cannot join it to its outputs, and it dies with one disk |
| **a second input**, at one token for each stretch | two sources, which a crash can leave out of step |

With the last, the cluster knows nothing of loss. Flags are replicated, dumped and replayed like anything else, and "how much
of this output was real" is two ordinary stages. It costs a byte for 2,048, and needed only a way to state an input's rate.

## When to stop waiting

- *By the wall clock.* It needs synchronised clocks and the true sample rate, and a paused gateway would write off heaps
  that lie in its socket.
- *By the latest timestamp.* One stray heap from the future turns everything up to there into zeros, for good.
- **By most of the senders.** The clock is the median over senders of the lesser of their last two heaps, and a frame is
  overdue `--wait` after that has passed it. Time for which the gateway itself did not run is not counted.

That left a hole. A gateway all of whose digitisers are silent has no clock, and output waits for every antenna, so one
dead switch port would have stopped the array. Such a gateway now follows what the other gateways have had acknowledged.

## After a crash

A write-ahead log at the gateway would save its last moments, at the price of a third synced copy of everything, and it would
not help a gateway that restarts on another machine. Instead the cluster is the log. A new gateway adopts all that it finds,
as any source does, and two rules make that enough:

1. Flags are sent only once their samples are acknowledged. So there is never a flag without its samples.
2. Gaps between the blocks that were found become zeros, and missing flags are read off the stored samples: a stretch of
   nothing but zeros is missing. That can call a truly silent antenna missing, but never calls filler real.

The first rule delays output by one more acknowledgement. Gaps do happen: the test that freezes four nodes of six and then
kills them with the gateway left one in most runs.

## Speed

`bench/gateway.py`: spead2 on loopback, 32 antennas with one in each heap, packets of 8,872 bytes, four one-core nodes. The
system allowed the socket 4 MiB, which is 8 ms at 500 MB/s. Single runs on a busy, shared machine:

| | MB/s sent, and the part that went missing |
|---|---|
| one thread, which scatters each heap into its frame | 265: none; 504: 13%; 764: 46% |
| one thread reads, another copies heaps whole and interleaves them at settling | 336: none; 391: 1.0%; 477: none; 501: 1.1%; 720: 39%; 897: 37% |
| the same, interleaving eight antennas at a time, on a busier machine | 361: 0.02%; 599: 5.6%; 749: 7.7%; 981: 27% |

So a gateway then took about 700 MB/s at most, on 1.6 cores. The interleaving was what
limited it. Where the counts were looked at, all loss was in the socket's buffer.

Later, the interleaving was moved into vector registers and heaps into recycled buffers. The target was 1 GB/s on two cores with no loss, and it was **not shown**. The machine
was crowded, with load averages from 40 to 350 on 32 cores, and the senders themselves never got beyond 844 MB/s. The gateway was built with debug assertions.

| | MB/s sent, and the part that went missing | cores in the gateway, and in the kernel for it |
|---|---|---|
| one sender, the gateway on any core | 758: 0.04% | 0.68 and 0.61 |
| four senders, the gateway held to two shared cores | 818: 1.6%; 820: 6.6%; 793: 9.6%; 844: 23%; 511: 1.7% | 0.57 to 0.83, and 0.64 to 0.83 |
| the same, at a load average of 150 or more | 545 to 663: 32 to 41% | 0.61 to 0.65, and 0.69 to 0.72 |

That is about 1.7 core-seconds a GB, half of it in the kernel, so two cores should just do. In the better runs the loss is all in the socket: it holds 4 ms of samples, and the
reading thread was often kept off its core for longer. In the worst, the senders also fell out of step. Sleeping 0.3 ms on an empty socket, instead of waking for each packet, saved
a seventh of the kernel's time and no samples.

The reading thread now does sleep so, for 0.2 ms, and runs ahead of the gateway's other threads where the system allows it. The first 192 MiB of buffers are touched before the first packet.
`bench/gateway.py 1050` has eight senders, which reached 1,029 MB/s, and gives the gateway two cores. These are release builds, run in turn for 7 s each, on 18 cores of a machine whose other cores were busy.

| | Missing | Cores in the receiver, and in the kernel for it |
|---|---|---|
| before | 8.4%, 6.3% | 0.60 to 0.66, and 0.77 to 0.78 |
| now | none, 2.2%, 1.7% | 0.61 to 0.71, and 0.65 to 0.75 |
| `--bare`, a receiver that only reads its socket | none | 0.05, and 0.21 |

So two cores are enough for 1 GB/s, but **no loss was shown in only one run of three**. All loss was in the socket, whose 4 MiB are the system's limit and last 4 ms. It cannot all be laid on the kernel:
the bare receiver lost nothing here, though it lost 0.65% at 933 MB/s in an earlier run. What holds the reader up for so long has not been found, and a larger `net.core.rmem_max` was not tried.

In the first runs, a dump of 500 MB took 0.4 to 0.6 s. The longest gap in output was 35 to 179 ms then, and 43 to 527 ms otherwise.

## Wrong guesses

`--buffer` at first bounded only the open frames, and the source behind them held 256 MiB more. A test with a buffer of
2 MiB took twenty seconds to overflow it. The two now share the allowance.

## Not done

[A standby](standby-gateway.md) came later. There is no batched or kernel-bypass
reception, so the Kestrel Array's 40 GB/s would take a hundred gateways or more.
