# A22: a hostile source can give two contents to tokens that it writes itself

## Status

Open, in part. It takes a caller with the right to feed, which opens the slice. It may put in any samples anyway, but here two readers can get different ones. Our own sources never do this.

- Fixed for a cluster that has never had more than three nodes, unless a node loses or cannot read what it agreed to. A witness loses that in any restart, and a damaged copy is compared only by its checksum.
- With four or more it now takes two nodes for each content, but no fault. A complete fix would stop honest sources in some faults that they now get through, as is shown below.

## How it showed

It wrote some bytes to two nodes and other bytes to a third, and said that the tokens were acknowledged. A reader got the output of whichever it reached.

## Cause

Any two nodes acknowledge a block, and the rest hear nothing of it. Among three nodes any two pairs meet, but there were three ways round that.

- Since [C28](C28-restart-behind-full-disks.md) a node served a block that only it had, if the view showed the tokens as acknowledged. That is the source's word.
- Two nodes took their blocks for the same if the labels were, and a label had only a checksum.
- The leader checked only the first gap of a survey. A new incarnation could deny a block beyond it, whose output a reader had had, and write it anew. That could be an honest source's block too.

## Fix

- A node serves a block that is not settled only as far as a second node has *witnessed* it (`node/witness.rs`). Repair asks for that where there is no room for a copy.
  The witness compares the block with what it has, keeps its hash in memory, and takes no other bytes for those tokens.
- On up to three nodes, a source that is no member puts a BLAKE3 digest in each label, and nodes check it.
- The census before an adoption also asks who holds any token that the survey leaves out. Only one node may, or the copies must all be damaged.
  A survey whose stretches are out of order is refused.

**What a fix of the rest must cost.** Take nodes a, b, c and d, fixed tables and no controller, and cut a and b off from c and d.

1. An honest source sends X, and it and its reader reach only a and b. Input and output must go on (P39 and P41; K16 asks only for two nodes). The reader gets the output of X.
2. Likewise with Y, on the side of c and d.
3. A hostile source that reaches both sides sends each what it was sent in 1 or 2. No node and no reader can tell this from that run, so the two readers get different outputs.

This holds for any protocol, with any digests or checks among the holders. Three nodes are in the same position once one of them has forgotten X, by coming back with an old disk, and X's other holder is away.
So P26 can be kept against a hostile source only if honest ones stop whenever neither a controller nor a majority of some fixed set of nodes is in reach.

## Tests

- In `access/test_feed_right.py`: `..._its_own_tokens_two_contents`, `..._other_bytes_under_one_label` and `..._deny_a_block_beyond_a_gap_whose_output_was_read`. Each fails without its part of the fix.
- Unit tests in `node/witness.rs`, `node/holdings.rs`, `controller/census.rs` and `bounds.rs`.
- `test_a_source_cannot_give_two_pairs_of_nodes_two_contents` shows the rest, and is marked as open.
- The simulator has no source with two faces, so the three-node case rests on these tests and on the argument.

## Cost

- Protocol: two more messages, a field in a label, and two in a census. Labels on disk are as before, unless they have a digest. A page of a survey lists half as many blocks.
- On up to three nodes with credentials, the source and both holders hash every block, each on its event loop. Speed was not measured. Other clusters pay nothing.
- A restarted node serves its blocks only after it has asked the others. Behind full disks that takes a second or so more, and the block crosses the network once more.
- A restarted node that reaches no other serves nothing. So if one of two nodes stays dead after a power cut, the backlog can be read only once a node is added.
- An adoption waits for the last live node's answer if some node holds a block that the survey missed.

## What was tried and failed

Nothing that was built. These were worked out and dropped:

- To serve an unsettled block only after a restart, or only once another node has said that it lacks it. The first lets C28 return if a source's last message is lost. Under the second, two lone holders both serve.
- To have a majority of a frame's candidates agree to each block, and to go on without them if they are silent. The proof allows that, and the attack would then need a fault. But candidates change with
  each deal and roster, and a flushed frame has several blocks, so it is a new protocol on the path of all input.

## Attacks

- **Broke:** a drained node is never asked to witness ([C42](C42-no-witness-in-service.md)).
- **Held:** honest sources with only the right to feed, while all three nodes restart and a fourth joins (`test_honest_sources_go_on_...`). A lone node that has not restarted still serves.
  One that has serves as soon as a node is added. Witnessing works beside the room that C37 keeps.
- **Only read, and nothing found:** honest surveys that `Census::confirms` would refuse for ever, labels of old folders, a roster that shrinks, and the witness's memory, which is one hash for each block of another node until the floor passes it.
  The changed tests are as strict as they were. The command and the gateway open their sources as Python does, and were not run with that right.
- **Only read, and real:** a witness that has restarted will agree to a second content. Keeping its hashes on disk was not tried.
- **The proof** shows a price, and not that no fix exists. Its first step takes P39 and P41 together. But P39 allows delay, P41 says nothing of half the nodes being cut off as well, and K16 only excuses.
  So a fix that waits for a controller or a majority is left to try.
