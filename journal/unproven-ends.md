# Unproven ends

2027-01-10. When a source is lost together with two disks, its successor waits until the input is given up. What a connected reader has had is then withheld from everybody.
Any other reader is told which of its tokens are void. Nothing is guessed.

## The problem

Two nodes acknowledge a block and compute from it with no leader. If they and the source go, the successor's scan finds less than was read, and it writes other bytes there ([A261](bugs/A261-unheard-acknowledgements-are-written-over.md)).
[Giving up](lost-input.md) guessed those frames from the deals. The guess missed some, and lengthened streams ([A262](bugs/A262-given-up-frames-lengthen-a-stream.md)).

## What no design can tell apart

Take a run with fixed tables, whose leader is away. In one history the source dies at once. In the other it sends for an hour to two nodes, and a reader records the output. Then the source, that reader and both disks go.
Every process that is left has the same state in both. So any bound on the lost tokens that is sound in the second history must be taken in the first too, and the only one is the limit of ingress, which is all that the disks hold.

Likewise two hosts that come back on old copies of their disks look like two that had a power cut, after which no person may be needed.

## Options

They were weighed on paper.

| | against it |
|---|---|
| Give up everything to the limit of ingress | it is sound, but costs hours of samples for a fault of seconds |
| A source may run only so far ahead of the leader's mark | the bound is tight, but input stops with the leader, which is promised not to happen |
| A third host hears of each acknowledgement first | it is on the path of every block, and three losses defeat it |
| Guess from the deals, as before | neither sound nor tight |
| Only declare all later outputs void | two running readers disagree, although one could have said how far it had got |
| **Ask the readers that can be asked, and declare the rest void** | a reader that is dead or cut off learns only when it is back |

## The design

1. **The view says whose end is unproven.** The commit that lets a second host back in without proof of its disk, or expels it, lists every source that could write. A running source takes itself off the list:
   it reports how far it has sent, and the leader commits its acknowledgements once they have got there. One that ends in order says so in its last mark, and is never listed.
2. **If both disks are known to be lost, the successor waits** for `give-up` or `give_up_after`. An empty disk is known by its lack of a memo, which is written before any block.
3. **Readers are evidence.** A reader's tokens are followed back through the graph, slice by slice, to the tokens of each source that they were made from. Those were on two nodes, so they are missing like any acknowledged ones.
   The stretch is thus exactly what has been used. A reader may lie, so this counts only after a known loss, and for at most 512 frames beyond what the nodes hold.
4. **The adoption commits a resumption:** the source, and its first token that is neither found nor given up. Everybody drops what was computed before, as after an expulsion.
   A consumer works out which of the tokens that it has taken lie beyond. A recording keeps the version that it has heard of, so it can do the same after a crash.
5. **Zeros exist only as far as their source has got,** so a frame that was sent in part cannot lengthen the stream.

A power cut takes steps 1 and 4 with no wait and no message, since no reader has anything beyond what is found.

## What went wrong on the way

- A successor that had waited was let in with the scan that it had made before the gaps were given up, and began at the first of them. It now scans again.
- Readers were at first believed after any two restarts. A drawn seed with a lying reader then had a successor refused, although nothing was lost.
- The first sweep with dying sources found that `remove` took a lost block for the end of the input ([B301](bugs/B301-a-removal-ends-at-a-lost-block.md)).
- One of 1,000 fresh seeds then still gave a token two values. The lost nodes had been cut off with a reader, and had run state beyond all that the others stored. They came back after the input was given up, so no successor needed a resumption.
  The bound on state now takes in the connected readers too, and a consumer checks its own tokens against that bound, as it does against a resumption.
- With the reference's panic mended, the simulator saw "a second value". That was the observer, which cut a shorter output into tokens of the wrong size.

## What was measured

The sweep of drawn faults beside two or three losses is now a test, and `LOST_SEEDS=A..B` runs more of it. Each round had fresh seeds, and followed the fixes of the one before.

| seeds | failed | causes |
|---|--:|---|
| 32..700 | 12 | B301, [C303](bugs/C303-a-relay-is-never-asked-for.md), and the observer |
| 700..1300 | 1 | a removal after tokens that had left no trace, which the observer did not allow for |
| 2000..3000 | 2 | the second value from state, and a false alarm of its kind without state |
| 5000..6000 | 16 | nine readers of removed outputs were told of void tokens without cause, three met B301's other causes, and four were the observer's |
| 7000..8000 | 0 | |

One of those four is not excused: in seed 5080 a returning node's copy reached a node in service 8 ms before the commit that gave it up, and after the surveys.

Eight rules were undone in turn, and the `lost` tests caught each. Three of them needed a new or sharper test first. No test fails without the readers' part in the bound on state, since the frames that they have used are given up as a rule.

## What is left

After old disks a successor does not wait, even while the input of another source is known to be missing. That could be taken as proof of a loss. It was not tried.
A reader that has died and keeps no provenance is warned when it comes back after a known loss, but not after two old disks, or every power cut would warn every reader. `status` lists those resumptions too.
A node that comes back empty and gets a view, but whose joining no leader commits, counts as one with an old disk.
