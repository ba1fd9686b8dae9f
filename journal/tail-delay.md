# The tail of delay on 200 machines

## The problem

[On 200 machines](two-hundred-machines.md) at 16 GB/s, the processors were half idle, yet p99 delay was 3.3 s. Output is in order, so it waits for the worst of some 400 frames, and each of those for the worst of 183 blocks.
Runs at a constant rate also began with seconds of delay.

## What the traces showed

These are from that run's trace of 43,000 frames, which had the first version of hedged look-ahead, and from the socket statistics of ten machines of the first set.

- **Most late frames had no paused node.** Both frames were stored within 0.9 s, and the look-ahead took 1 to 3 s more. One pair of machines was often slow for several frames in a row, while each did well with others.
  The hedge should have covered that. But it left out blocks with no home, and half of the homes were beyond a node's neighbours, so their links could be closed. The trace cannot tell which of the two mattered.
- **TCP seemed to lose packets,** although [the rerun](#on-real-machines) did not bear that out. Between nodes, 1.5% of the segments were sent again. The median round trip was 45 ms, and the retransmission timeout was 260 ms at the median and 650 ms at p99.
  After one source's machine had trouble for a moment, its blocks came after about 1.5 or 3.2 s, which fits exponential backoff.
- **A new connection had a receive window of 80 kB,** which is one packet there. Some that carried look-ahead were limited by it for half of their busy time.
- **A paused worker was noticed quickly.** In 32 frames whose worker paused for over a second, another runner began after 0.21 s at the median and 0.56 s at worst. But it then took 1.15 s to gather and compute the frame.
  In three of them, a runner dropped what it had gathered because another had bid. In four other frames, a node dropped input that was complete.
- **The dealer filled the quickest links.** The busiest worker had 738 frames, and the median one 195. A frame was done after 0.67 s at the median if its worker had had no other in the last 0.7 s, and after 0.85 s if it had had two.

With no wait for look-ahead at all, that run's p99 would still have been 2.3 s.

## The changes, and what each gains

The figures are from the model of a large cluster, so **they are not measurements.** We gave it what the traces showed, with rates that we guessed:

```
scale --nodes 200 --sources 171 --frames-per-node 1.2 --cores 4 --homes -D beams=8 --link 0.3 --seconds 6 \
  --from-start latency=0.015,losses=0.002,slow-paths=0.002,uneven-links=0.5,connections=20e6,pauses=10
```

Each row is one run of one seed, in two halves. The halves are 6 s long with 200 nodes, and 20 s with 72 nodes and 61 sources. A p99 over so short a time is nearly the worst delay, so **differences under about 0.3 s are noise.**

| | nodes | median delay, s | p99 delay, s |
|---|--:|--:|--:|
| before | 200 | 1.65, 1.91 | 2.40, 2.50 |
| **all changes** | 200 | 1.09, 0.94 | 1.90, 1.30 |
| their first version | 200 | 0.97, 1.04 | 1.50, 2.37 |
| that, with no links kept to the homes | 200 | 1.25, 1.02 | 2.01, 1.71 |
| before | 72 | 1.31, 1.44 | 2.93, 2.38 |
| **all changes** | 72 | 0.98, 1.01 | 1.65, 1.75 |
| their first version | 72 | 0.92, 0.96 | 1.51, 1.64 |
| that, with no hedged look-ahead | 72 | 1.08, 0.96 | 2.42, 1.76 |
| with no hedge of a frame's last blocks | 72 | 1.07, 0.97 | 1.71, 1.64 |
| with the old window for gathering | 72 | 0.99, 0.96 | 1.98, 1.68 |
| with the old dealer | 72 | 0.96, 0.95 | 1.86, 1.97 |
| with no head start in bids | 72 | 0.92, 0.96 | 1.51, 1.64 |

Two more seeds were run on 200 nodes, for the first half only. Their p99 fell from 2.76 to 2.09 s and from 2.59 to 1.84 s, and their medians from 1.69 and 1.40 s to 1.02 s.

1. **Hedged look-ahead** goes to the homes 0.25 to 0.75 s after half of the worker's own frame has come. The timeout rises as a budget of a quarter of the requests is spent, so the budget goes to the latest.
   The fixed 0.35 s that ran on the real machines was below their median wait.
2. **The last sixteenth of a frame's blocks** is requested from the other runners after 0.15 s. Before, the worker waited until the view showed that all earlier input was acknowledged.
3. **Every node keeps a link to every home,** at one ping in 20 s.
4. **A runner gathers a frame through a window of 24 MiB** and not 8, unless its input is behind. Younger input has 16.
5. **The dealer adds a link's time for a frame, times its recent utilisation,** to a node's forecast. It does so only among more than 64 nodes.
6. **A runner with a quarter of a frame does not give way to a bid.** The case never came up in the model, so only the trace supports this.

All but the fifth apply only where sources have homes, and 1, 2, 3 and 6 only to frames of 16 MiB or more.
The seeded simulator's frames are smaller. So we also ran six real nodes with 20 sources beside them and such frames, through pauses, a partition and a kill. All 342 outputs were exact.

### The start

The readers' window grew only with the input that all sources had had acknowledged. In the real run at 20 GB/s, one block of the first frame took 2.8 s, and meanwhile only eight frames were requested.
The window now also follows the newest input on any node. That part is a rate, so it falls to zero if a source stays away, and [waiting stays free](waiting.md).

With 72 nodes at 1.5 frames a second each, and one source 2.5 s late to start, the worst delay fell from 4.9 to 3.9 s by this alone. That source's own acknowledgements took up to 3.5 and 3.7 s, so our share fell from 1.4 to 0.2 s.
Tasks still cannot run before the first frame is whole, since the horizon of tables goes by acknowledged input.

### Hedges must not feed an overload

Here 72 nodes were offered 2.9 frames a second each, which their links cannot carry. Look-ahead alone is 0.11 bytes for each byte of input. The figures are for the second five seconds.

| | bytes between nodes, for each of input | frames delivered | worst delay |
|---|--:|--:|--:|
| before | 0.19 | 604 | 7.1 s |
| the first version | 0.30 | 456 | 8.5 s |
| **chosen** | 0.19 | 542 | 7.1 s |

The first version asked the homes for a frame's last blocks too. Those are the blocks of the sources whose links are full, so it could send them twice over just those links. Four changes were made together:
the home is not asked for those, a source that trails gets as long again for its look-ahead, the wide window closes while input is behind, and a reader's hedge that moves a whole frame counts four times.
In the real run, 3.8% of the frames were gathered a second time, and a tenth of those came first.

### TCP

These are real sockets of Linux 7.3, through a TUN device that delays each packet by 5 to 35 ms. The MTU was 60,000, and a script imitated our messages. Each figure is from one run.

| | as it was | with the option |
|---|--:|--:|
| a wide first window: the first 6 MB of look-ahead on a connection, mean and worst of 8 | 0.67, 1.21 s | 0.22, 0.32 s |
| the same: the first block on a connection | 0.19 s | 0.14 s |
| a least retransmission timeout of 50 ms: p99 and p99.9 of 2,000 blocks, with 2% of packets lost | 0.47, 0.64 s | 0.32, 0.44 s |

At the start of a run every connection is new, and later one frame in six still had a pair of workers that had not met for 30 s. The shorter timeout needs Linux 6.15. With no loss it sent 0.016 needless segments for each block.

## Packets

A node told each source every 40 ms that its block was still arriving. Among 150 sources or more it now does so every 300 ms. In the model of 200 nodes, a source's pings, their answers and such keep-alives fell from 2.3 to 1.6 for each block.

That is all that we gained. The script's bare exchange of offer, grant, block, receipt and acknowledgement takes 15.3 packets, of which five are pure acknowledgements of TCP.

| option | verdict |
|---|---|
| Turn `TCP_QUICKACK` off after each grant. | 15.2 packets. Not kept. |
| Ping only for blocks that are later than usual. | Not built. It would save up to two packets, but a paused worker would be noticed later, and delay is the tighter limit. |
| More standing credit, which spares the offer and the grant. | Not built. Without grants the real links collapsed. |

## On real machines

[The rerun](two-hundred-machines.md) had all these changes. It was on **another set of machines,** at other rates and with one run of each, so it shows no change's own gain. The figures are from the traces, without the first ten seconds.

| seconds after a frame fell due | before, 16 GB/s | after, 15 GB/s | after, 18 GB/s |
|---|--:|--:|--:|
| it is computed: median, p99, p99.9 | 0.79, 1.77, 3.01 | 0.47, 1.05, 1.47 | 0.66, 1.36, 1.69 |
| of that, the wait for look-ahead after both frames were stored: p99, p99.9 | 0.83, 1.39 | 0.43, 0.62 | 0.61, 0.90 |
| a reader has it, in order: median, p99 | 1.64, 3.25 | 0.93, 2.01 | 1.26, 2.54 |

## What is left

- **Two pauses at once now set p99.** In each of the three delays of over 3 s, a frame's worker and some source's home were both paused for 2.7 s or more. One block of the frame then has no holder that can answer.
  At 15 GB/s, one such event made 298 of the 407 outputs that were over 2 s late. No hedge can mend that. It would take a third copy.
- **A paused worker still costs over a second,** typically 1.0 to 1.5 s from the start of its pause to the result. Gathering takes 0.7 s or more of that, and the spare often begins a second gathering meanwhile, since the first runner to gather stops bidding.
- **Some frames waited over 2 s for look-ahead during or just after a home's pause.** We did not find why.
- **A second run on the same nodes starts badly,** at 3.5 s against 0.8. Its first 200 frames went to 50 nodes, where fresh nodes gave them to over 190, and 52 nodes got no frame in 15 s.
  The dealer takes the frames of a stream at rest to be a second apart, which favours the quickest nodes once there are estimates. It should take them all to be due at once. We did not find which old estimate kept the 52 out.

## Wrong guesses

- That the network lost many packets. In the rerun, nearly every segment sent again was a probe for a packet that was only late, and a machine had about one timeout a second.
  So the shorter retransmission timeout probably gains little there, and the model's losses stand for stalls of the tunnels.
- That a spare was asked only after 1.5 to 2 s because a worker that waits for input makes no bid. Those were frames whose worker was sound and waited for look-ahead, as the spare then did too.
  We did not build that bid. It could gain 0.1 s, and each lost packet would look like a pause and move a whole frame.
- That a whole block is safe to hedge, since it is offered before it is sent. On a full link the home's offer can overtake the source's own word.
