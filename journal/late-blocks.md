# Late blocks: six cures, none kept

**Much of the tail of delay on 200 machines is single blocks and heads that are stuck on one connection, and the rest is slices that are late.** We built cures for both.
Three of them gained in the model. None gained on real machines, so all were taken out.

## The problem

[We had blamed the drain of a source whose slice has moved.](moving-sources-at-scale.md#what-stands-in-the-way) Output is in order, so one frame that is 2 s late holds up hundreds, and p99 delay is set by about one frame in 5,000.
We took the timelines of three earlier runs, found the frame that each output had waited for, and recomputed the delay with one phase cut short.

| p99 delay until computed, in order | 21 GB/s | 21 GB/s | 26 GB/s |
|---|--:|--:|--:|
| as it was | 4.42 s | 1.98 | 3.51 |
| if look-ahead came within 0.15 s of the next frame being stored | 3.23 | 1.82 | 3.18 |
| if no frame's input trailed its neighbours' by over 0.4 s | 2.53 | 1.80 | 2.50 |

In the worst frames, the worker waited 1 to 4 s for look-ahead that the next worker had. Or one source's blocks reached one worker 1.5 s late, several times in a row, while its other blocks were punctual.
We take those for TCP connections that have stalled, but captured no packets. The source sends such a block to a spare, and then tells the worker over the same connection. A head has no second try at all.
So the worker turned elsewhere only once the view said that *every* source had stored the frame.

The rest of the tail is whole slices that are late. At a move, their acknowledgements were about 1.0 s behind, and the peak after it was 0.4 s more as a rule and 2 s more at worst. Trades fared no worse than other moves.

## What was tried

1. **Stuck blocks.** A worker's request for a block or head goes to the other holders too, once no other part of those tokens has come for 0.15 s. It draws on the budget of hedged requests, 8% of the answers. That would also cover the heads that a spared source does not send.
2. **The backlog.** A successor also sends the blocks that the old source has not had acknowledged.
3. Readers hedge no task of a frame's runners.
4. A supplier that trails reports three times as often.
5. A spare takes a frame over once sources have passed its worker over, and it finds that silent itself.
6. A source keeps 0.25 s of blocks in flight, with no floor of 16 MiB.

All six are in 67b9b3e0, behind switches. 0e426940 has the first three without those, with their tests.

One fix was kept. Behind a link that was cut, a supplier went on reporting a slice that another had long had, and the leader then took the slice from that healthy successor. Such a report now moves nothing.

## What each change gained

The model is `examples/suppliers.rs`. Each figure is one seed.

| change | scene | without | with |
|---|---|--:|--:|
| asking for stuck blocks | 25 nodes, `losses=0.001,stalled-paths=0.002,pauses=10`: median and p99 delay | 0.76, 1.44 s | 0.44, 1.21 |
| | 60 frames a second, `stalled-paths=0.005`: three medians | 0.37, 0.61, 0.65 | 0.26, 0.32, 0.43 |
| | the same: three p99s | 1.06, 1.66, 1.64 | 0.73, 0.78, 1.84 |
| readers hedge no task of a frame's runners | the first scene | 0.77, 1.27 | 0.76, 1.44 |
| a successor sends the backlog | 50 nodes, one machine at 0.35, 0.2 and 0.08 of its speed: worst delay | 0.80, 1.16, 2.49 | 0.83, 0.96, 1.40 |
| and a supplier that trails reports three times as often | the same | 0.83, 0.96, 1.40 | 1.08, 1.43, 1.26 |
| a spare takes over once it finds a worker silent that sources have passed over | 100 nodes, four pauses of 2.5 s: worst delay | 0.87, 0.21, 0.59, 1.07 | 0.70, 0.62, 0.60, 0.85 |

The lab ran development builds, on a machine whose load was 65 to 180.

| | as it was | backlog | and 0.25 s in flight, with no floor of 16 MiB |
|---|--:|--:|--:|
| `cut-link`, p99 | 4.37 s | 4.96, 4.56 | 3.13, 3.39 |
| `slow-links`, p99 | | 2.03 | **6.84** |
| `twice` | | 207 MB/s | **124** |

The lab's queues have no bound, so the leader's question and the old source's answer took up to 5 s there. Only the short window helped, and that collapses on full links.

Asking for stuck blocks did not pay on links that are 87% full. These are p99 delays in alternate runs. The last three pairs also had no hedging by readers.

| `full` | | | | | | | |
|---|--:|--:|--:|--:|--:|--:|--:|
| without | 1.18 s | 0.95 | 3.05 | 0.91 | 0.75 | 0.74 | 0.66 |
| with | 0.82 | 1.28 | 4.27 | 1.46 | 1.76 | 0.78 | 0.69 |

The machine's load sets most of that, but it lost six pairs of seven. A head that is only late crosses twice, which may be why.
It may still pay on 200 machines, and has not run there alone. Many late sources use its budget up, so it should ask only for what trails the same source's other blocks.

On 200 Zen 4 machines at 26 GB/s, the changes were tried only together. The runs are in their order, with one seed.

| | median, p99 delay | moves | core-seconds a GB |
|---|--:|--:|--:|
| stuck blocks, the backlog, and no hedging by readers | 1.41, 2.83 s | 29 | 7.15 |
| none of them | 1.10, 2.27 | 15 | 6.72 |
| those three, the spare's takeover and the short window | 1.53, 2.74 | 39 | 6.91 |
| those three, with the trace on | 3.70, 6.96 | 184 | 8.62 |
| none, with the trace on | 1.92, 4.01 | 98 | 7.50 |

## Why the backlog lost

The old source listed its unacknowledged blocks with their digests, and the successor sent those for which it made the very same label. That kept one content for each position under the simulator's faults, whatever bytes the successor had.

But on real machines **a late slice stayed late, and hopped.** One went through six calm machines in 13 s, about 2 s behind all the way. In the traced run, 22 of 47 slices that went to a relieved machine moved again within 6 s, against 3 of 16 without the change.
We think that the successor starts too slowly. Its window begins at 42 blocks, it offers the first block to each node, and inherited blocks take the longer way of a relay. So it is still falling behind when the leader judges it, and the next one inherits more.
We did not show that. Before a second try, give a successor its predecessor's window, and judge it only by the frames of its own turn.

Readers still hedge. Doing without had gained in two pairs, but in the first run above two long pauses of a node gave 2.9 s, against 1.8 and 1.7 with hedging.

## The lab's regression

[`weak-machines` and `twice` had seemed worse](weak-machines.md#what-each-change-gained) with cb62123b. A release build that has it gave a p99 of 1.09 and 1.19 s, and a development build with the first three changes 1.06.
So we put the 6.4 s down to the machine's load, since the quota of 0.05 cores is close to what a source needs. Nothing was changed.

`twice` gave 184 and 192 MB/s. The sources sent 205 between them, but the slowest got about a seventh less than the mean, and output waits for it. That is [F51](bugs/F51-one-slow-source-costs-throughput.md) again.

`overload` gave 202, 191 and 173 MB/s, where `full` carries 210. `slow-links` had a p99 of 0.93, 1.58 and 1.88 s with every switch but the backlog's off, at a load of 120 to 180. Neither was repeated on a quiet machine.

## Wrong guesses

- That the drain was the main cause of the tail.
- That a gain in the model would carry over. Its successors start at once, since its round trips are short and even.
- That two senders could ask for one relay with no change to the nodes. The second got no receipt, and a drain took 3 s.
