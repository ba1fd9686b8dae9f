# On real machines

These are virtual machines (AMD EPYC with VNNI), with etcd, three controllers and data on disk, run by
[bench/machines](../bench/machines). Their traffic goes through a tunnel that uses their own cores. **Speeds vary
between machines, from minute to minute, and between one set of machines and the next**, so each rate has raw TCP on the same set beside it.
Links were authenticated and **not encrypted**, except in the runs with power loss. On machines of 4 cores, sources and consumers shared the nodes' machines.
[performance.md](past-runs.md#many-machines) has the figures for 200 machines; this says how we got there, and what limits them.

## 200 machines: the slowest source of the minute

Raw TCP carried 70.4 GB/s, so two copies allow 35.2 and the bar was 24.6. We held 22 GB/s for a minute, and **missed the bar.**

| trial, in order | sources of 3 and of 2 antennas | what happened |
|---|---|---|
| 24.5 GB/s, 12 s | 136, 52 | One source fell 7 s behind. Its machine had looked good in the test of raw TCP. |
| 24.5 GB/s, 15 s | 136, 52, without that machine | 5 s of delay at the start, then 1.2 to 2.3 s. Another source was 2 s late once. |
| 24.7 GB/s, 180 s | 138, 49, and no node on those two | A third source was up to 7.8 s late for the first minute, and delay reached 15 s. After that it was mostly 1.2 to 1.8 s, but three times 3 s or more. |
| **22 GB/s, 60 s** | 140, 46, without the third | Sustained. |
| 24.7 GB/s, 60 s | the same | Acknowledgements were over 2 s late in three spells. |

**No average is near its limit.** At 24.7 GB/s the median machine used 2.0 of its 4 cores, and sent 230 MB/s where it had shown 358.
On the one machine that we took apart, the tunnel used 1.1 cores, the node 0.4 and the source 0.14. But every frame waits for all 187
sources, and at any time some machine is having a bad minute: the third above sent as little as 190 MB/s for ten seconds, with
many timeouts, and then had little to spare for catching up. The tuner can take input away from such a machine, but not its source.

Two things in that are ours:

- **Delay was up to 8 s longer than the acknowledgements explain** while that source caught up. We think that its third copies left
  frames in pieces, whose fetching then crawled among the sources' connections. [The model](forwarding.md) showed such a stall in taken tasks. That was mended
  in 5f9dc01, which this run did not have.
- **A run starts badly.** Acknowledgements took 2 s in the first seconds of both long trials at 24.7 GB/s, when 36,000 connections carry their first block.

We did not try `--forwarding auto` there, since it had [lost at the knee](forwarding.md) on 16 machines.

## The sustained rate on 16 machines

| set | raw TCP in all (slowest, fastest machine) | half of it | held for 60 s | p99 delay | bytes on the wire |
|---|---|--:|--:|--:|--:|
| A: 15 sources, tuner off, BBR | 8.1 GB/s (156, 726 MB/s) | 4.0 GB/s | **1.8 GB/s**, 28 MB/s a core | 1.80 s | 1.93 |
| B: 171 sources, tuner on, cubic | 10.6 GB/s (406, 924 MB/s) | 5.3 GB/s | **2.9 GB/s**, 45 MB/s a core | 1.23 s | 1.98 |
| C: 16 sources | 7.9 GB/s (395, 607 MB/s) | 3.9 GB/s | not tried; 2.8 GB/s for 20 s | 1.66 s | 1.97 |
| C: 171 sources, tuner off | | | not tried; 2.1 GB/s for 15 s, and 2.4 collapsed | 1.27 s | 2.01 |
| C: 80 nodes along the circuit, tuner on | | | not tried; 2.0 GB/s for 20 s | 1.51 s | 1.94 |
| D: 16 sources, input packed | 7.5 GB/s (338, 674 MB/s) | 3.7 GB/s | 3.0 GB/s was **not held:** one machine lost a fifth of its time to its host | 3.18 s | 1.54 |

Every output matched, though those of C with 171 sources were not checked. B is 55% of what two copies allow, against a bar of 70%. Nodes and controllers took 3.2
core-seconds a GB, and clients 1.8 more. These are single trials and no search: on B, 3.5 GB/s failed with the tuner
off, and nothing between was tried. The limit is not our processor time, of which nodes used 0.6 of 4 cores. It is the
tunnel of the slowest machine that has a source: it must send every byte twice, and every frame waits for it.

What went wrong first:

- **A source on a slow machine holds up all.** With one on A's slowest, 1.6 GB/s had a p99 of 5.4 s; without, and with the
  tuner off, 1.4 s. Sources now have 2 or 3 antennas, by what their machine can send, and the slowest machines have none.
  Holders that forward the second copy [did worse](forwarding.md).
- **The first tuner piled input on fast processors,** whose links then choked: shares swung between 0.2% and 18%. A later one
  kept them between 4% and 8% on B.
- **BBR, the kernel's default there, is bad for bursts.** At 2.8 GB/s with the tuner off, three short trials had p99 delays of
  3.8, 5.6 and 9.0 s, with 2.8 bytes on the wire in the one that was counted. With cubic it was 1.2 s. At half the load, on A, the two
  did not differ. Our sockets now ask for cubic.
- **Submitting takes 4 to 19 s.** The weights reach all 16 nodes in 3 to 7 s. The rest is each node touching its 5 GB of memory,
  which is slow when the host has yet to provide it.

At 70% of B's rate, with a fifth of the nodes at 0.4 speed for 30 s and then one killed, p99 delay was 1.02 s and nothing
was refused. The kill stalled output for 487 ms. **The longest stall with no switch or fault at all was 0.75 s on B and
0.99 s on A,** since a frame is 64 MiB through one link.

## Power loss and partitions inside switches

12 nodes, encrypted, 400 MB/s, 20 switches between `dealt` and `corner-turn`. Each fault was set off by a step of a
switch. The stalls, in seconds:

| fault | standard, first run (A) | standard (B) | search (B) |
|---|--:|--:|--:|
| power loss of one node | 1.25 | 0.49 | 0.41 |
| the nodes split in halves, for 8 s (6 s for search) | 9.3 | 9.4 | 6.4 |
| power loss of a machine with a node, a controller and an etcd member | 4.9 | 0.91 | 0.31 |
| another such machine cut off from all | 4.9 | 0.45 | 0.61 |
| power loss of all twelve, for 4 s | 11.3 | 8.2 | 8.6 |

All fifteen fell inside a switch. In each run no acknowledged sample was lost, and every output came once, in order, and matched:
834, 834 and 1,251 of them, a hundred or more also against the plain reference. Input was refused while all were down.

- The first run broke promise 3 twice: by 0.86 s at the first switch, and by 2.5 s while it cleared the last fault's backlog.
  Nodes now greet their teammates while a plan is proposed, and sockets use cubic. B is also the faster set, so the second run does not
  show which helped.
- The search run broke it once, by 0.71 s. A later version, on D with no faults and no encryption, stalled at most 187 ms in eight switches.
- An earlier search run is void: the script started no consumer for `peaks`. It now asks the scenario for the clients.
- Output waits out a split in halves, although clients could reach both sides.

## A switch over full disks

With 9 GB stored on each node, a switch from `dealt` to `fetched` stalled output for **8.1 s**. Each node may fetch some thirty
frames at once, so the oldest came no sooner than the rest. A node now gathers only 32 MiB a core at a time. The same run then
stalled for **2.0 s, which is still a miss**, and the new plan's first output came 10.6 s after the commit, against 8.8 s before. Two
seconds is how long a consumer waits before it asks the next node, so something still holds up the oldest unit. We have not found what.
Peak memory was 7.9 of 10 GB, and every output matched.

On D it was 1.97 s again, and acknowledgements took up to 5 s meanwhile. So the likelier cause is that `fetched` crosses the network a third time, and clears a
backlog as fast as the links allow: each frame then comes through one connection among hundreds. On 200 machines the switch itself stalled for 362 ms, but
the new plan left gaps of up to 1.6 s while it cleared the backlog. Consumers now dole out what they hold in that state (cd4156d).
On another 16 machines, at 2 GB/s and encrypted, the switch to `fetched` behind 67 GB then stalled for 230 ms, and the switch back for 229. The new plans' first outputs came 2.6 and 3.7 s after the commit.
With no backlog a third switch, to `fetched`, stalled for 235 ms. That plan then had gaps of up to 1.6 s of its own, and does not suit those links.

## Hundreds of nodes, before the circuit

On one busy 32-core machine, [200 node processes](../scenarios/scale/200.toml) took 200 MB/s at the small shape through ten
switches and two kills. Every output matched, the longest stall was 138 ms, and the leader used 0.13 of a core.

**At 1,000 nodes promise 3 was broken,** as below. [Another entry](hundreds-of-nodes.md) has the cause and the cure.

| where | rate | under `dealt` | switches | leader |
|---|--:|---|---|--:|
| [1,000 processes](../scenarios/scale/1000.toml) on that machine | 200 MB/s | delay under 0.2 s | `fetched` 0.36 to 1.3 s; `corner-turn` 1.3 to 4 s; then 33 s, with two kills. Every output matched | 0.31 core |
| 962 processes on 13 of set B | 400 MB/s | delay under 0.1 s | `fetched` 1.2 s; `held-turn` 20 s. Cut short by hand | 0.24 core |
| the same | 2 GB/s | the machines were saturated, and 0.19 GB/s came out | | 0.13 core |

Under `dealt` a node had about 115 links, and after `fetched` and `held-turn` about 730. We blamed the handshakes, which proved to be the least of it.

Three changes are for size, and come from reasoning, not from a measured failure. A frame's third candidate repeats with
the ring, which bounds a node's peers under `dealt`. Sources call on every node every 10 s, so no block opens a link.
Cuts and placements lie at least 2 ms ahead for each node.
