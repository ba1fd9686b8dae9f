# Dealing late

2027-01-04. A dealer in the leading controller gives each frame, about 0.15 s before it is due, to the node that would finish it first.
Receivers grant blocks oldest first, and a frame's second holder takes a task over when the first one's bid shows it to be late.
This replaced dealing by shares, and with it stealing, claims, overtaking, turns, trials and forwarding (last seen at b53ab27).

[A later entry](late-outputs.md) found that the dealer could not see the processors' queues in the measurements below, and changed some of the settings.

## The problem

A frame was bound to its holders seconds ahead, by shares that the tuner revised about once a second. Output is in order, so the
unluckiest frame set everybody's delay. [Drift](drift.md) and [full links](full-links.md) record the remedies for
that, each of which detected a slow node in its own way. Real machines still held only 55% of what raw TCP allows two copies.

## The design

**One estimate.** A node times its own link, disk and processor while each is busy (`node/service.rs`). It reports the seconds of work
that wait at each, and the seconds that a frame takes. The dealer, the bids, the tuner and `status` all go by that.

**The dealer** (`controller/dealer/`) adds to each report what it has dealt since, and takes the earliest finish. The previous frame's
node is the second holder, so look-ahead stays local. Three things come before the earliest finish: a node must be meant to get input,
must not have its share of a backlog on its disk already, and must be able to *store* the frame nearly as soon as any other.
Without the last, a node that has recovered would be given a backlog's worth of frames at once, and sources would be refused.

The dealer hears only from nodes: the newest frame that any of them has granted says how far the stream has got. It speaks to all
followers once a round, which is 20 ms up to 50 nodes and 200 ms at 500. So its load does not depend on the frame rate.

**Deals are advice** (`deals.rs`). They are announced at once, and written to the control store with the next commit.
A process whose questions the dealer has not answered within 0.1 s asks a node, and after 0.4 s goes by the committed ring. A dealer that
finds sources ahead of it leaves those frames to the ring. Of two dealers the later term wins. If processes disagree all the same,
blocks land in the wrong place and ordinary repair moves them.

**Grants** (`node/intake.rs`). A source offers a block, and sends it when the node grants it. A node has 8 MiB in flight at most,
and 1 MiB from one sender. A longer block is granted whole and counts as 1 MiB, so nothing has to be cut up and joined again.

**Bids** (`node/work/takeover.rs`). The first holder tells the second when it expects to be done. The second takes over if it would be
0.15 s sooner, and if the task would otherwise get older than those of its own that it displaces. Silence counts three times over.

## What it gained on real machines

Sixteen nodes of 4 cores and 32 sources of 2, encrypted, on disk, at 0dac276. Raw TCP from the same senders to the same receivers carried
7.62 GB/s before the trials and 7.75 after, so two copies allow 3.8 to 3.9. Input was not packed, so these are the links' own bytes.

| dealing | input | of raw TCP | held for | median delay | p99 |
|---|--:|--:|--:|--:|--:|
| by queue, with grants | 3.24 GB/s | 84 to 85% | 60 s, three seeds | 0.45 to 0.46 s | **0.64, 0.66, 0.75 s** |
| the same | 3.70 | 96% | 25 s | 0.84 s | 1.37 s |
| by queue, without grants (`--dealing push`) | 3.24 | 85% | refused, twice | 3.1, 5.8 s | 4.2, 7.0 s |
| by a fixed ring, with grants (`--dealing ring`) | 3.24 | 85% | delay grew | 1.8 s | 2.4 s |
| by queue, with grants, packed to 77% | 4.30 | 87% | 25 s | 0.40 s | 0.53 s |

Neither half is enough alone. The two controls stay as options of `submit` and `bench`.

One trial at 70% had three faults in turn. Nothing was refused, and p99 over all 75 s was 0.66 s.

| fault | worst delay in any second |
|---|--:|
| one link cut to a fifth for 18 s | 0.89 s |
| one link with 15 ms of delay and 0.7% loss, for 18 s | 0.71 s |
| a node killed | 0.62 s |

The busiest controller used 0.09 to 0.13 of a core. [performance.md](../docs/performance.md) has the main job, and [tiles](tiles.md) the wide nodes.

## Options that lost

These were weighed and not built.

| option | why not |
|---|---|
| Commit each deal before announcing it | It needs no gossip and no terms. But every sync of the control store would be on the path of every frame, and on one machine that store shares a disk with the blocks. |
| Keep no record, and have a new leader ask the nodes what they hold | A node that answers late looks empty, and its whole backlog would be copied. |
| Leave late tasks to whoever asked for them | It needs no bids. But the asker knows neither queue, so in a backlog every frame of every busy node looks late. It remains as a last resort, and for shards of teams, which have no second holder. |
| Send first copies before second ones | Nothing is computed from a block until it is on two nodes, so a first copy alone hastens nothing. |

## Settings, in the model

`cargo run --release -p retune-sim --example drift -- scenarios/main.toml --rates 2.1,2.5 --seeds 6 --noise 0.1` runs the production state machines on
modelled processors. Its figures are no results. The rates are about 0.6 and 0.72 of its undisturbed one. Each row includes those above it, except the last two.

| change | mean p99 at 2.1 GB/s | at 2.5 |
|---|--:|--:|
| speed taken over 200 ms of work | 0.81 s | 1.32 s |
| over 70 ms (**taken**, as 80) | 0.74 | 1.37 |
| take over for a gain of 80 ms, not 150 | 0.77, with three times the repeated work | 1.37 |
| a peer is silent after 100 ms, not 200 | 0.72 | 1.35 |
| deal 60 ms later | 0.72 | 1.37 |
| try slow nodes a third as often | 0.71 | 1.47 |

We kept 200 ms for silence, because that is what ran on real links, where one lost packet takes as long.

**Wrong guesses.** We expected the late frames to be those of paused nodes. Most were on a node that had just slowed down: its bids were two or three
times too hopeful until its estimate caught up, so its partner never stepped in. Counting the processor time of incoming blocks in a bid, and
bidding as a task starts, moved p99 by only 0.01 s.

**What limits it now** is the processors. When all four drifting nodes are at their slowest, the cluster has 77% of its undisturbed capacity. So
near 0.75 the slow nodes must work too, and a frame takes one of them three times as long as a quick one. In the model that alone is 0.8 s.
Only sharing one task between both holders would shorten it.

## Full disks

Because the dealer keeps each node to its share of a backlog, ingress no longer needs a third of the disks as slack. The window is now what fits twice
into 93% of the disks less two: 38.7% of their total on twelve nodes, less tables, where it was 31%. What packing has saved on
blocks that are stored counts as room as well. `tests/storage/test_backlog.py` fills twelve disks with one source withheld, kills a node and sees its copies restored.

Two larger windows lost. At 95%, which is where nodes stop taking copies, five blocks stayed single. With only one disk left out the window was 42.6%, but
[the outside check](promise-check.md) saw repair stall in 4 of 33 full stores, because the room that was left lay on the node whose blocks were single.

## Catching up

After a partition of half the nodes, input is processed at 81 to 92% of the undisturbed rate, where the aim was 90%. [performance.md](past-runs.md#catching-up) has the runs.
Each node's busy time, second by second, shows two causes. Neither is cured.

**For 2 to 4 s the nodes move blocks.** The sources that were cut off went by the ring on their own side, while the dealer gave the same frames to the other side.
So a third of the backlog, about 4 GB with both copies, must be moved before any of it can be computed. The receivers' processors are full meanwhile.

**Then half the nodes are idle.** The whole backlog lies on the six nodes that stayed with the dealer. The other six get the live input, but consumers ask only 2.5 s ahead,
so nobody wants those frames yet. They are computed in a burst at the end.

| option, none of them built | by arithmetic | against |
|---|---|---|
| Ask as far ahead as the backlog reaches | about 5 points | A switch's cut lies beyond the newest answer, which would then be at the far end of the backlog. |
| Let idle nodes fetch the oldest frames and compute them | the same, and output would be smooth | It needs a third party in the holders' bids. This is the better cure. |
| Move one copy at once, and the other at repair's usual pace | about 1 s | |

## In little memory

The simulator's scenario 25215 has two stages with state, and nodes with hardly more memory than a few tasks need. With seeds 25330 to 25629,
37 of 300 runs crawled or overstepped their allowance by under 3%. No output was wrong. A chain was being computed from its start for every new unit.

The cause was carry in tasks that wait. Each time that a chain started again, the task that it had reached went back to waiting, and kept its carry.
In one trace such tasks held 16.7 KB of a node's 19.8 KB, so results got no room at all, and the chain lost each output as it made it. Three things changed:

- A task that waits behind another of its lane gives up its carry when results would lose their share, and asks for it again later.
- Results give way only to bytes that tasks hold. Room that is reserved for needs which have yet to arrive no longer counts.
- The newest carry of each chain comes on top of the results' share.

| seeds 25210 to 25329 | failed |
|---|--:|
| before | 7 of 120 |
| only bytes that are held count | 3 |
| and waiting tasks give up their carry | 0 or 1, by the exact shares |
| and tips come on top (**built**) | 0, and 0 of the next 120, in 30% less simulated time |

At d5d4c53 all 420 seeds from 25210 pass. Two variants close to the last had each failed once in 300. In the one that we traced, the oldest tasks
of two plans held more than all the room, which no order of eviction can cure. Such a node would still crawl.

**Wrong guesses.** We blamed separate lanes for live and replayed work, since each always admits its oldest task, but with one lane for both more runs failed.
A node also waited 180 ms for each block that it had missed while it was away. It now asks the others at once, but that was not the cause either.
