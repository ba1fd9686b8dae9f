# Home copies

## The problem

Every block crossed the network twice, once to each holder: 1.68 bytes between hosts for each byte acknowledged. On 24 machines of 4 cores, bccd3e95 held 129 MB/s a machine, and the goal is 200.
A probe on real links held 1.7 times as much when the first copy stayed on the source's own machine.

## The design

A source names its host when it adopts, and the controller commits that in a section of its own. Everybody derives the *home* from that and the roster. A block goes to the frame's worker and to the home.
Safety never rested on which two nodes hold a block, so only placement, repair and routes had to change.

| question | chosen | not chosen, and why |
|---|---|---|
| What is committed? | A checksum of the host's name, with the frame from which it holds and the host before it. | A node's number. It would need a commit whenever a node comes or goes, and one of a machine's nodes would take all of a source. Without the earlier host, every takeover would have repair move the source's backlog. |
| A host that is a rack? | No home, unless a node's address names the machine. | Any node of the rack. That saves no traffic, and the dealer could not steer round its link. |
| Who sends the look-ahead? | The worker requests it from the next frame's worker. That is an ordinary request, so only bytes that are on two hosts are served. | The source, which needs a second kind of block and a second proof that it is final. Or the homes, which needs a link from every worker to every home. |
| How is a large source capped? | The source counts the frames of the backlog that went home, up to 1.25 of the node's share. | A fixed part of all frames, which costs crossings although the disks are empty. Or refusals, which cost a round trip for each block. |
| When is a home slow? | When it trails the worker's copy by 0.3 s. The backoff doubles from 0.5 to 16 s. | A fixed deadline. Under overload every source would then turn to two crossings at once. |
| Repair? | Offers and grants. The receiver paces copies that hold up no output. | Each sender pacing itself, since all homes turn to the same replacement. |

The options in the last column were rejected by argument, and not built.

**Links.** A home comes last in a route unless the worker is lost or the frame is being gathered, so a calm cluster opens no link to one. A dead worker makes each home dial that worker's neighbours,
and a restarted home dials the runners of its backlog. The first adds at most one caller for each source, which every node has anyway.

## Measured

`main-home.toml` on four cores that other work shared, with data folders in memory. Each row is one run of 12 to 15 s, before takeovers were tuned for homes.

| | bytes between hosts for each byte | repeated work |
|---|--:|--:|
| 250 MB/s, undisturbed, no hedging | 0.91 | 0 |
| 250 MB/s, drifting, no hedging | 0.91 | 0 |
| 250 MB/s, undisturbed | 1.03 | 3.8% |
| 300 MB/s, drifting | 1.09 | 6.6% |

A takeover used to be free, since the second holder had the frame. Now it costs a whole crossing.

## The relay

A source whose home is away needs twice its link, and no dealer can help it. So once it is 0.3 s behind, it sends each block once, and the worker makes the second copy through repair and passes the receipt back.
These are single runs of the model of large clusters: 24 machines at 200 MB/s each, links of 290 MB/s, and one node stopped for 10 s.

| p99 delay | first 2 s | last 2 s |
|---|--:|--:|
| never relay | 1.18 s | 3.29 s, and rising |
| relay when behind (chosen) | 1.18 s | 0.72 s |
| always relay | 1.18 s | 0.57 s |

Always relaying did a little better here. But it puts two syncs in series, and a source whose link has room must not get slower.

## Sources that trail

On 24 real machines the limit was a source on a weak machine, whose own node was still dealt 2 to 3% of the frames. Every frame waits for that source.
So the dealer now counts a node as a second slower while a source beside it trails the median source by 0.25 s. Only a unit test covers that. Its gain has not been measured.

## What it costs

Behind a backlog a home shares blocks with every other node. So nearly any two simultaneous losses that include a home lose input, where in a large cluster they had to be neighbours. No promise covers two losses.

## Wrong guesses

With homes forced on in the tests of the smallest disks, one seed stopped for good. We suspected that two of four candidates kept asking each other to keep a third copy. That could happen, and is mended, but it was not the cause:
of 60 timings of that scenario, the same 4 stop before and after the change, and 2 stop without homes.

The first test of a source that moves demanded one crossing in every seed. In one, the new machine's node had joined just after the run began and took no input, so it was rightly no home.
The test now demands that nine tenths of all blocks go home, where two thirds would without the new home.
