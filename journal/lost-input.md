# A run outlives lost input

2027-01-10. Input that has lost both its copies is found by a survey, and given up in one commit. Nodes then compute from zeros.
Readers are never given a token that may once have had another value: it is withheld.

## The problem

Two nodes that went together stopped the run for good. `status` hid the loss once they had been replaced (C129), `dump` hung (C128), and even input that was kept only for dumps
had every later source refused (C126). The only way on was `stop --discard-unread`.

[Fills](absent-sources.md) look like the cure, but they cover only tokens that nobody can have computed from. Lost tokens were acknowledged. A reader may have their outputs, nodes may have cached them,
a snapshot may have taken them in, and a holder may come back. With state, every later output depends on them.

## Options

They were weighed on paper.

| | against it |
|---|---|
| A filler writes zeros over the gap, and outputs are marked | a reader that restarts, or a second one, gets another value for a token that was delivered |
| Ask the readers how far they have got, and use zeros only beyond that | a reader that has died cannot say, and viewers are not known |
| End the outputs, and go on as a replacement | every reader has to subscribe again under a new name |
| State always begins again after the gap | it needs the same bound on what was delivered, and throws away a baseline that one frame of a few antennas hardly moves |
| **Zeros inside, and withheld tokens outside** | the other antennas of a lost frame are not used either |

## Why a name cannot get two values

1. **A token that reads lost input with no state between is withheld for ever.** Its only value is the real one, so it does not matter who has had it, or when a holder returns. This needs no bound and no timing.
2. **Old and new values never meet.** The commit sets `last_expulsion`, as an expulsion does. Nodes and readers drop what they have computed or buffered, a node refuses a request from an older view, and it parks one from a newer.
   Every node answers with zeros for the block, even one that has it. The loss's version is added to the names of all snapshots beyond the floor.
3. **Tokens from state are withheld as far as real input can have been used.** A second commit records that position, and readers of state wait for it. Each live node says how far it has served input.
   A process that has gone served only blocks that it had. Their other copies were on nodes that noted their newest frame when they saw it go, or else are lost and so within the stretch.
   Beyond that position nobody has had a value, so the one from zeros is the first.
4. **The reference can say what the bits are.** Before each loss's position they are those of the run without it, and from there on those of the run with its zeros. That fails if the snapshot at the floor
   has taken in a frame that is lost and still needed, since no input gives bits that come of both. State then begins again from zeros at the floor, which also covers a lost snapshot.

The bound in 3 is wide behind a backlog, where the dead nodes held frames up to its end. Nodes' reports of how far state has got would be tight, but a dead node's last report is old, and a stand-in may have been further than the owner.
Going by the deals would be tight too, but they are only advice. We found no tighter bound that holds without a timeout.

The one guess that is left concerns a source that dies with both holders. Its last acknowledgements may be known to nobody, and [no rule is safe and always goes on](forgotten-nodes.md).
Its gaps are given up, and the next frames that were dealt to a lost node. Giving up all that the other sources had reached would be safer, but would discard the unsent half of a file whose feed had merely stopped early.

## Finding it

The inventory poll looks only beyond what is acknowledged, and joins stretches once there are 4,096. So a survey is a question of its own, with a bit for each block and 2^18 bits to a page.
It runs only while the view lists suspects. They are committed before their doubts can be cleared, so neither a replaced node nor a new leader hides the loss.
A block that repair moves can escape one survey, so it takes two. A wrong finding would cost output, but could not give a wrong value.

## What went wrong on the way

- The first rule for a dead source's last frames read the deals from the leader's resolved view, which has none. The simulator showed it in 15 of 24 seeds, as a successor that found fewer tokens than were acknowledged.
- A source counted its tokens of a given-up frame as acknowledged in a list that a renewal drops, and then waited for ever. It now works that out from the view. 2 of 400 seeds with drawn faults beside the loss met it.
- After a power cut all nodes are in doubt, so every frame looked as if it had been dealt to a lost node, and a running source lost eight frames that it still had.
  Unreported frames are now given up only if something known is missing too, or two hosts are down.
- The frames beyond a dead source's last block had no bound where every frame went to a lost node, and the leader filled 80 GB listing them. They now end after 256.
- A block that was stored out of order and then lost stopped the run without a word. The surveys ended before the blocks ahead of it were stored, and a renewal made its source forget it.
  Surveys now go on while they find gaps, and the source remembers. One drawn seed showed it, and no test stages it.

## What was measured

On real processes, six hosts with two gateways lost a home and a worker with their disks, under `--give-up-after 2`. Output was back 0.4 s and 0.5 s after the time was up, and exact outside the withheld tokens.
That is two runs with each kind of credential, on a busy machine.

Twelve rules were undone in turn, and the simulator caught ten. The renaming of snapshots and the bound for a dead node's tasks are held only by unit tests.

Drawn faults beside a double loss are not yet a test, since 8 of 430 seeds failed. In five, a successor found fewer tokens than its dead predecessor had had acknowledged.
Two had a stream that was longer than what was sent, and one was a panic of the reference after state had restarted. In a later sweep, after four lost disks, such a successor gave a token other bytes.
The leader's record of an earlier adoption showed those tokens, so the frames that it found are now given up too.
The rest were [mended later](unproven-ends.md), and the guess was deleted: [A261](bugs/A261-unheard-acknowledgements-are-written-over.md), [A262](bugs/A262-given-up-frames-lengthen-a-stream.md) and [C263](bugs/C263-the-reference-panics-after-a-loss.md).

## Not done

A source forgets a block once it is acknowledged, so it can restore only the frame that it has open. If it kept blocks until the floor passed them, a live run would seldom lose anything.
That costs each source the memory of the whole delay, and was not measured.
