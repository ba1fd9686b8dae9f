# Control traffic at 200 to 10,000 nodes

2027-01-05. In a large cluster a round of deals goes only to clients and to the nodes that it concerns.
Views travel as deltas, and broadcasts are paced.
The five messages for each copy of a block stay.

## The problem

[Late dealing](dealing.md) had run on 16 nodes. The seeded simulator moves real bytes and has no processors, so it can neither reach the telescope's rate nor
be overloaded. We built a second model (`sim/src/scale`) with the same state machines, in which blocks are zeros and every message takes time. It showed five things.

| what grew | with | cure |
|---|---|---|
| Every round went to every node, and each answered | nodes times rounds | Tell the nodes that are named, or that have said that they wait for a deal. The rest catch up with their beats. |
| One change of the roster sent all of it to everybody, and a plan was sent three times | nodes times nodes | Send the members that changed, and a plan only when it is proposed. |
| Each commit that opened a source was broadcast | sources times nodes | A token bucket. Replies wait for the broadcast, or a source would reach nodes that have not heard of it. |
| A source pinged the holder of every block that took over 60 ms | frames times sources | Four pings a tick, for the oldest blocks. |
| Finding a node's neighbours sorted the roster each time | nodes times nodes | Once for each roster. |

Output also stood still for the first 0.7 to 1.2 s, because nodes learnt of the first horizon only with their next beat. A horizon whose lead has doubled is now broadcast, which leaves 0.5 s.

## Counted

Messages a second, sent and received.

| | 200 nodes, 171 sources, 600 frames a second | 1,000 nodes, 64 sources, 238 frames a second |
|---|--:|--:|
| the leader | 16,300, then 13,400 | 11,400, then 7,600 |
| of those, for dealing | 12,400, then 9,500 | 8,700, then 4,900 |
| a node's pings | 1,320, then 350 | 13 |
| a source's pings | 1,540, then 400 | 200 |
| a node's offers, grants, blocks and receipts | 5,130 | 152 |
| a source's | 6,000 | 2,380 |
| the leader's bytes in a switch to `fetched` | | 92 MB, then 36 |
| the leader's state machine, in real cores; the dealer's part | 0.09; 0.025 | 0.05; 0.006 |

Processor times are of a crowded machine, and leave out encoding and sockets. [docs/scale.md](../docs/scale.md) plots the traffic up to 10,000 nodes.

## Not built

| option | why not |
|---|---|
| Pass deals down a tree of nodes | Every frame needs every source, so one paused relay would hold up all input. |
| Give each node only the deals of its own neighbourhood | Repair and stand-ins need the holders of any frame. So the leader's bytes still grow with nodes times deals. |
| Grant a block that was not offered, or join its messages to the next block's | A source meets the same node only a few times a second, so there is nothing to join them to. Longer frames halve them. |

The price of telling fewer nodes: the dealer finds that a node has paused only after naming it once, or after two missed beats.
