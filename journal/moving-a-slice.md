# Moving a slice

## The problem

On 200 machines [a few sources on weak machines set the rate and the delay](where-the-time-goes.md), and which machines are weak changes within seconds. [Placing sources](placing-sources.md) decides when a slice should move. This page is about how.

The only way that we had was to open the slice anew. That fences the old source, and throws away whatever it has in flight. It then asks every node what was left, has the leader poll every node again, and writes the found blocks once more.
It also rewrites the list of all sources in every process's view, and makes every request be routed again. So it waits for the slowest node twice, just when some are slow.

## The options

| option | verdict |
|---|---|
| Close the slice at a position, and open it from there | A close is the end of the whole input, and an opening always scans. Neither nearly does it. |
| A new incarnation that begins at the edge, with no scan | Every rule on nodes takes a newer incarnation to fence the older one, and to overrule what it did not find. Fences, adoptions, juries and repair would all have needed an exception. Not built. |
| The leader picks the edge, as in the probe | It cannot know what a starved source has sent, since frames go by the ring without it. Safety would rest on a margin. Not built. |
| **Two senders within one incarnation** | Built. An incarnation writes each position once, whichever process does it. |

The old source names the edge, and one commit records the successor's secret and host from there on. Labels, fences, adoptions and the jury do not change, so a source that has only the right to feed is held to one content as before.
A restart of either is an ordinary new incarnation, which fences both. The record is a section of its own, sent slice by slice: a move is an update of under 64 bytes plus its two senders, and goes at once only to the nodes and the two sources.

Five things were harder than they looked.

- **What is acknowledged.** If the successor called its own tokens acknowledged, the death of the old source could leave a gap before them, and a later source could end the stream there. So it sends at once, but acknowledges only when all earlier tokens are.
- **A jury that is lost during a move.** If either sender renewed it in the ordinary way, the other would be fenced with samples in its memory. So only the first may renew. The second keeps its place, waits, and renews when the first has drained.
- **A node that has not heard of the move.** The leader tells the nodes first, but a slow one may read the successor's block before that. It refused, and the block went to a node that was not its worker. An offer now names the version of the move, and waits for it.
- **A source that is still repeating.** One that had gone back could yield at once, and be told that all before the edge was acknowledged, although its other bytes had not been compared yet. One of 1,300 drawn seeds with moves showed that, and a unit test stages it. It now yields only after all that it found.
- **A secret is not an incarnation.** The first version knew a sender by its secret alone. In the simulator all sources share one secret when there is a rogue, and a zombie then took its successor's incarnation for its own, and acknowledged other bytes (drawn seed 463). Real sources draw their own secrets. The check is strict again.

## What it gains

In the simulator, on five nodes with 12 moves in 2.4 s, this is the worst delay of an output in each of 30 seeds. Its commits take up to about 0.1 s.

| | members: median seed, worst | with juries |
|---|--:|--:|
| no move | 239, 438 ms | 247, 478 |
| moves | 421, 555 | 431, 525 |
| the slice is opened anew instead | 382, 1,624 | 446, 2,179 |

So on a small cluster a move is no quicker than a scan as a rule. It has no tail, and nothing in it grows with the number of nodes. Frames from the edge on wait for one commit, unless the successor asks for an edge that is far enough ahead.

On 200 machines at 26 GB/s, one run had 80 moves. The successor mostly had the turn within 0.3 s of the first block of its first frame. The old source drained in 0.72 s at the median, 1.8 s at the 90th percentile, and 3.2 s at worst.
Of 6,380 frames whose blocks came over more than a second, a draining source sent the last block of 3, and a new successor that of 83. We had expected the look-ahead across an edge to be slow, but none of the 179 frames that waited longest for theirs lay just before an edge.

We had also expected the successor to inherit a backlog. It seldom does: a late source has begun nearly every frame, and is late by hundreds of blocks that straggle.

## What it costs

- If the leader dies between the naming of the edge and its answer, that slice waits for the next leader. Neither source can know which of them may write.
- With a jury, the edge lies after all that the old source has put to the vote, and the successor keeps within 256 frames of what is known to be acknowledged.
- Only a member can succeed a member, since a member's blocks have no votes.
- A slice remembers eight hosts. If its backlog spans more, repair moves the oldest home copies.

## Gateways

A gateway's two sources take their turns together, at an edge 0.3 s ahead, which the standby is sure to hear. If they get different edges, it opens them anew. Copying the missing flags from the blocks would have worked too, except at the end of a stream.
Before the edge the new gateway still stands by, since only the old one knows what was stored as real. If it had released those samples on its own acknowledgement, it would have lost any for which the old one wrote zeros.
The model of gateways found one mistake: with no controller, a stop never ended in the middle of a move.

A gateway offers itself to the leader as a supplier of its one slice only with `--placed`. Its lateness includes `--wait` wherever a frame has a hole, so a dead antenna would move its slice for ever. That should be subtracted before the option becomes the default.
A standby still hears its multicast group all the time. One that joined only when chosen could neither supply packets nor take over without a loss, and was not built.
