# A22: a hostile source could give two contents to tokens that it wrote itself

## Status

Fixed, for any number of nodes, and without trusting a disk. It took a caller with the right to feed, which opens the slice. Our own sources never did this.

The fix has a price for honest sources that are no members: after two faults, they can wait as in [C34](C34-one-crash-and-a-restart.md) even if they did not restart. No fix can avoid some such price, as is shown below.
Sources that are members, and so clusters without credentials, have no jury and pay nothing.

## How it showed

Who found it is not recorded. It was first written down with the fix of [A20](A20-planted-blocks.md), in c572d8d9.

It wrote some bytes to two nodes and other bytes to a third, or to two more, and said that the tokens were acknowledged. A reader got the output of whichever it reached.

## Cause

Any two nodes acknowledge a block, and the rest hear nothing of it. Among four nodes, two pairs need not meet. Among three they do, but a node may forget what it agreed to. There were five more ways.

- Since [C28](C28-restart-behind-full-disks.md) a node served a block that only it had, if the view showed the tokens as acknowledged. That is the source's word.
- Two nodes took their blocks for the same if the labels were, and a label had only a checksum.
- The leader checked only the first gap of a survey. A new incarnation could deny a block beyond it, and write it anew.
- It could also own up to such a block, and give other bytes to nodes that lacked it.
- A copy that could not be read was compared only by its checksum.

## Fix

No node takes a second content, so it no longer matters who holds a block, restarts or has a damaged copy.

- **Within an incarnation, a jury decides** (`view/jury.rs`). The adoption commits up to five nodes as jurors. A node takes new tokens only with the signed votes of a quorum, for a label with a BLAKE3 digest.
  A juror votes for one content of each frame (`node/juror.rs`), and any two quorums meet. It is shown the blocks of a flushed frame whole, to see that each begins with the last. No controller takes part.
- **A juror that has restarted never votes again.** So it keeps nothing on disk, and an old disk cannot mislead it.
- **A jury changes only with the incarnation.** A source that is short of jurors succeeds itself (`source/renewal.rs`), keeps its buffer, and tells its caller nothing.
  It does so early, once a new jury could lose more and no node is in doubt ([C44](C44-jury-lost-to-one-fault.md)), since the next crash may come with no controller.
- **Between incarnations, the survey is the handover.** The census checks that it leaves out nothing that is on two nodes, beyond a gap too. A node takes any token that it found only after comparing it with a readable copy.

So the parts that stand of any two blocks of a frame are the same bytes, whoever wrote them. And tokens that the view shows as acknowledged stand for ever, since no adoption or fill may leave them out.
A node can therefore serve such tokens from a block that only it has ([C28](C28-restart-behind-full-disks.md)). The first part of this fix had a second node *witness* it first, and that has been deleted.

**Why honest sources must pay.** Take nodes a, b and c, and fixed tables.

1. There is no controller, and c is cut off. A source sends X. Output must go on (P41 with P12; K16 and K20 do not excuse it), so a reader gets the output of X. Then a is paused, and b comes back with a copy of its disk from before X.
2. The same, but nothing is sent. Then a dies for good, and b comes back with its own disk, which has the same bytes as that copy.

Now c and a controller return, and the source sends Y. Every process in reach but the source has the same state in both runs, and a hostile source in run 1 does what an honest one does in run 2.
In run 2, Y must be taken with no person's help (P37, and the ruling on K17). In run 1 that breaks P26 and P10, and K18 does not excuse it, since a is only paused.
So no protocol keeps all of P10, P12, P26, P37 and P41 against such a caller. This one gives up the time in run 2, and never the answer.

## Tests

Each of these was seen to fail with its part of the fix switched off.

- In `access/test_feed_right.py`: `..._two_pairs_of_nodes_two_contents`, `..._only_with_the_votes_of_a_majority`, `test_a_juror_that_has_restarted_...` and `test_a_new_jury_lets_no_other_bytes_in_...`.
- Unit tests in `node/juror.rs`, and two in `node/holdings.rs` for a copy that cannot be read.
- In the simulator's `juries`, honest sources get through a power cut and a rolling restart, and through a crash with no controller after an earlier restart.

The tests of the first part are in the same Python file, and in `controller/census.rs` and `bounds.rs`.

The simulator's sources have only the right to feed, so its whole suite runs with juries, and passes. It has no source with two faces. 600 seeds also run with members as sources.
Three older tests do too, with their seeds and limits as they were: one needs a source that writes while it reaches a single node, and two count guests whose draw shifts with every message.

The new timings stalled two seeds of `room`, where a restarted source writes found blocks again. A block that is pushed did not say where its copy to compare is, so such blocks are now always offered.
And a block that one node refused was fetched again even after two others had stored it.

One run of the outside scene `rights` broke no promise. Not run: the planted bugs.

## Cost

Only for sources that are no members, unless it says otherwise.

- **Waits.** If a jury has lost its quorum before it is renewed, input waits for a controller and a survey. That needs all nodes but one, and none other in doubt.
  It takes two jurors of three, or three of four or five. Examples are a power cut after which one machine stays dead, and the smaller side of a partition.
  Input then waits until the nodes return, or `forget --accept-loss`. A source that cannot reach a quorum of its jurors waits too, and one that renews after acknowledged input was lost is refused.
- A renewal pauses input for two commits and a survey. If the last controller goes between those commits, input waits for one. Each renewal raises the incarnation that `status` shows.
- Each block takes one more round trip, and six to ten small messages. The source and both holders hash it, each on its event loop. The blocks of a flushed frame also go to every juror. Speed was not measured.
- A juror keeps up to 256 labels for each of its sources. A source takes up to 19 more bytes of the view.
- For all: the protocol and the view's format have changed. A page of a survey lists half as many blocks as before there were digests.
- For all: an adoption waits for the last live node's answer if some node holds a block that the survey missed.

## What was tried and failed

Digests and witnesses alone were built first. They held only on three nodes, and only until a witness restarted. These were worked out and dropped:

- Votes on disk. A juror cannot tell its own disk from an old copy of it.
- A frame's candidates as its jury. They change with each deal and roster.
- A new jury with no survey, whenever the old one is out of reach. Nobody would wait, but two faults would bring the bug back.

## Attacks

On the jury:

- **Broke:** one fault could stop an honest source ([C44](C44-jury-lost-to-one-fault.md)), and a running one could fail ([C45](C45-forgotten-renewal.md)).
- **Broke, by reading and in a unit test:** no juror sees a block that only repeats what was found. If a node then failed to read its copy, the same incarnation could replace it by a longer block that began with other bytes
  of the same checksum. Such a write is now refused, and tried again.
- **Held in the simulator:** 18 other kinds of single fault, each on 3, 4 and 6 nodes and four seeds, beside the same with members. They include a paused leader, full and stuck disks, a drain, an empty disk and no controller.
  A rolling restart made output up to 2.7 s late, where a member's was 1 s late.
- **Held on real processes:** a Python source that flushes all the time, on 3 and 4 nodes, through restarts in turn with and without repair, a pause, a drain, an empty disk, a kill with no controller, and the killing of every process.
  Its longest flush took 0.7 s. A gateway, and a pair whose takeover races with a renewal, lost nothing (`clients/test_juries.py`).
- **Only read, and nothing found:** `Writer::resume_from`; a renewal that races with a fill; a juror's seat across a restart; other roads to two contents. Renewals without end are throttled like any `Open`.
  Folders of a789985 have labels that still decode, and its control stores lack the mark of the format, so they are refused and left alone. That release was not built.
- **The changed tests** of `test_feed_right.py` are as strict. The three in the simulator no longer tried sources that are no members. Two now run with both kinds. The third cannot be staged with a jury as it is, and an attempt with failing syncs in place of cut links left no overruled blocks.

On the deletion of the witness, by a second reader:

- **Only read, and nothing found:** sources that are members, which have no jury. An honest incarnation writes one content. A node takes both what stands and what is acknowledged from one view,
  and no later adoption may find less than that view shows, also with `--accept-loss`. So a stale view or an old disk serves nothing that is later overruled. A witness was asked only about the same bytes, so no wait is new.
- The three unit tests that went with it tried only its code. The one that moved to `node/ingress.rs` is as strict about what stands, and fails if only settled bytes are served.
  `nor_does_it_replace_one_of_its_own_by_a_longer_one` fails without its fix.

On the first part:

- **Broke:** a drained node was never asked to witness ([C42](C42-no-witness-in-service.md)).
- **Only read, and real:** a witness that had restarted agreed to a second content. No node holds one now.
- An earlier proof that no fix exists showed only a price, since it asked for progress on both sides of a partition with no controller.
- **Only read, and nothing found:** honest surveys that `Census::confirms` would refuse for ever, labels of old folders, and a roster that shrinks.
