# When links are full

**The problem.** Twelve nodes with limited links ran at 80% of what those carry, and one link was cut to a fifth. Delay was to be
back under 2 s within 20 s. It took 35 to 56 s, and with a fixed load of 80 MB/s on links of 19 MB/s it never came back.

We blamed the tuner, which did put sound links on trial. But it had found the right link in 4 s. What gave the cause away was the
traffic: nodes received up to 270 MB/s where two copies make 160, and a third to a half of it came from each other.
**Every cure for a straggler took a full link for one, and answered with more traffic.**

All runs below are scaled down: frames of 8 MiB, so that one takes 0.44 s on a good link. Each step includes those above it.

| step | received after the cut | p99 delay | back under 2 s |
|---|--:|--:|---|
| at first | 190 to 270 MB/s | 41, 48 s | never |
| repair and sources wait longer before they send another copy | 190 | 11, 11, 25 s | never |
| later frames no longer make a frame overdue, to be fetched whole | 193 | 6.5 s | never |
| no hedge for output whose input is not yet acknowledged | 179 | 4.4 s | never |
| a ping may take longer before its node is silent | 168 | 5.3 s | never: peaks of 2.6 s |
| the ring has even phases | 161 to 166 | 3.7 to 5.5 s | 10, 24, 25, 46 s |
| nodes on trial leave the ring, and a link's share has no step in it | 161 to 163 | 2.9 to 4.1 s | 7.6, 7.8, 10.8, 12.5 s |
| holders no longer forward, and the load is 84 MB/s and not 80 | 172 to 203 | 4.1 to 14 s | 17, 25 s, never |
| a node does not fetch a block that it has | 169 to 173 | 3.4 to 5.0 s | 8, 9, 16 s; but see below |
| no node's turn comes more than a frame early | not counted | 4.0 to 4.3 s | 7.3, 8.8, 14.8 s |

Sources had begun to let holders forward by the time of the seventh row, and that hid the last cause. The word that a block is settled travels behind the source's later
blocks, for seconds in a backlog. The node took its own copy for late, and fetched the block from the other holder.

**The last step.** Before it, delay touched 1.9 to 2.1 s again every few seconds for as long as the cut lasted, so three fresh runs strictly took 11.8, 12.6 and 35.5 s.
We suspected the frames that the node on trial is sent, but the times did not fit. Only the largest source was late, and the two times that we traced it, its holder's next turn had come after 8 frames and not 11.
A turn is two frames, or 0.88 s of link, and 8 frames are 0.8 s. So sixteen new blocks shared the link with the end of the largest old one, which took 1.3 s and not 0.9,
and the task ran half a second later still. With twelve nodes the shortest gap had been 9 frames, which just fits: that is why it showed only after the cut.

The gaps came from a random jump of up to a quarter of a lap at each turn, which was there to vary partners. Now half the nodes creep forwards and half backwards, by a 24th of a lap
a turn. Gaps among equal nodes are within one frame of a lap, and a node has about half the others as partners. After recovery delay stayed at 1.0 to 1.2 s in all three runs. In the model of
the main job it changes nothing (mean p99 delay at 2.87 GB/s: 1.85 s before, 1.86 s after, 16 seeds).

A fixed patience of 1.5 s before a source sends a third copy made it worse again (222 MB/s, 19 s).

- **The ring.** Peaks of 2 s came at the same moments with every seed, before any fault. Each node had a random phase, and in a bunch of
  phases a node came round after 6 frames and not 12. With even phases the gaps were about 9 to 15, and p99 delay without a fault fell from
  2.1 to 1.1 s. The price was that a node had about 7 partners of 11, and not 9.5.
- **The trial.** A node on trial kept one place in the ring, so its two frames went to a spare chosen at random, which collided with that
  one's own turn. It is now the third candidate of a frame that has two sound holders, and takes no work from them.
- **Shares.** A link within 1.5 of a good one got a full share, and one just beyond got half. An error in timing then halved a share, the rest
  were overloaded, and seemed slow in turn. The share now falls smoothly from 0.8 of a good link's rate, and the good link is the median one.
- **The harness** gave a packet between two limited nodes to the class of the one with the higher number, so some nodes received 1.5 times their limit, and made
  the others look slow. The receiver's limit now holds.

## On real machines

Logs from 16 machines showed two more ways to blame a sound link.

- The holders of the first frames were timed at 50 to 95 MB/s, and later at 280 or more. A node's first three seconds of input no longer count.
- When one source's own link was full, its waits of many seconds swamped the mean at every node, and most nodes were put on trial in turn. A node's wait is now
  that of the median source, and must also stand out from the other nodes'.

A simulated day added a third: receipts that a pause of 3 s had held up spoilt three samples in a row. The node's own clock shows such a pause.

## Most disks starved at once

When eight disks of twelve fell to a thirtieth of their share, the tuner had the right shares in 6 s, yet output all but stood still for 30 s. New shares began
after the frames that sources already held, most of those had two slow candidates, and a source goes beyond the candidates only for a node that is gone.
Frames that are not yet acknowledged now pass over a node as soon as it is on trial. The standstill fell to 10 s.
