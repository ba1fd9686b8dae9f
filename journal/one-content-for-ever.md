# How a position keeps one content for ever

## The problem

A source restarts, perhaps during a partition, and sends other bytes for a position that was acknowledged.
Meanwhile a holder may have come back with an empty disk, and the placement may have changed. Two different
blocks must never both count as stored.

The design proposed a quorum for each block: three fixed candidates, any two acknowledge, a new incarnation
fences two of the three. Working it through on paper showed three holes.

1. **The candidates are not fixed.** The tuner moves input with a cut "ahead of the sources", but nothing makes it
   so. A source with an old view writes beyond the cut to the old candidates, gets two receipts and forgets
   the block. Closing that needs either a placement horizon (then ingress stops soon after the controller does,
   or the tuner is slow) or a handshake with every source (a lock-step phase).
2. **Replacing a dead candidate changes a quorum**, with all the usual difficulty.
3. **A disk that was rolled back cannot tell.** So "catches up before it votes" has to apply to every restart.

## Options

| | safety rests on | a late placement cut | a source restarts while nodes are away |
|---|---|---|---|
| 2 of 3 for each block | the placement log | loses or hides blocks, unless ingress is tied to the controller | goes on unless two of one frame's candidates are away |
| any 2 write, all but 1 are read | the roster alone | costs a hand-over | goes on with one away; with two it waits |

We took the second. It is Paxos with unequal quorums: the incarnation is the ballot, any two nodes accept, and the
survey of a new incarnation must hear from all nodes but one. Writes happen thousands of times a second, and
restarts of sources a few times a week, so the cost is in the right place. Placement becomes mere advice, and one
repair loop (`node/repair.rs`) covers lost copies, late cuts, restarts and draining.

## What it took to make it hold

- **Doubt.** A node that goes down or restarts is in doubt, and counts as the one node that a survey may miss.
  The controller clears the doubt when every live node reports that all its older blocks have a live partner, or
  when the floor has passed all that the node could have held. This is promise 5.
- **Receipts carry the roster's version.** Otherwise a source with an old view could count a node that the rest
  have written off.
- **Adoptions are recorded.** Repair must not copy an old incarnation's block behind the back of a survey. But after
  a power cut nobody remembers which blocks were settled, and a rule of "never copy a fenced block" would strand
  an acknowledged one for ever. So each incarnation commits the frame from which it takes over, and anything
  before that stands. It also commits what it found, and [all else is overruled](bugs/A8-overruled-blocks.md).
- **A flush writes a prefix of a frame**, which a longer block later supersedes. Without it a file whose length is
  not a whole number of frames could not be acknowledged and then continued.
- **A survey comes in pages** of about 500 blocks, cut between frames. As one message it passed the limit of 16 MiB at under a million
  blocks on a node. Frames are independent, so pages need not be of one moment, only of one roster.

## What it costs

With two nodes away at once, running sources go on, but a source that *restarts* waits until one of them
returns, the floor outruns them, or an operator says `retune forget --accept-loss` (see [forgotten nodes](forgotten-nodes.md)). `retune status` says so. The same holds when all
nodes restart and one never returns. We think that is right: in that state nobody can know what was acknowledged.
