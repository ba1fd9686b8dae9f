# Taking a slice over behind a backlog

**A supplier that replaces a silent one now asks the nodes only about frames that are not acknowledged.** In the model its blocks are at most 1.7 s late with or without a backlog, where 50 s of backlog had made that 4 s and more.

## The problem

[On 200 machines](moving-sources-at-scale.md#the-backlog) the leader fenced a supplier that had been silent for a second, behind 13,000 held frames. Acknowledgements then took up to 27 s, and moves went untaken.

A recovery scan listed every block that a node held of the slice, in pages of 512, each after a round trip. The old home has all frames, so that was 27 round trips in a row.
A rescue that takes 5 s counts as untaken, and the next one starts from nothing. The successor then fetched what it had to adopt four blocks at a time, and each stray once more, one at a time, to compare it.

## What was built

1. **The scan starts at the first frame that the view does not show to be acknowledged,** if the caller will repeat nothing earlier. That holds for suppliers and for a source that renews its jury.
   Such a source knows as much of the earlier frames as one that never stopped, or one that took its turn at an edge. Repair looks after their copies.
   While more nodes are in doubt than can be spared, or any is suspected of a loss, the scan covers everything as before. `feed`, gateways and plain sources always do, since their callers may go back.
2. Small blocks are adopted 8 MiB or 64 at a time, and a stray is compared with the bytes that were fetched to adopt it.
3. **The leader asks the nodes before it fences.** The question about silent sources existed, but came after 2 s, and the fence after 1 s. It is now put every 0.3 s while a slice is in doubt.
   A slice whose acknowledged tokens rise counts as fed, until it is 5 s behind. No message changed.

## Figures

Twelve model machines took 268 frames a second, with round trips of 40 ms. One supplier paused for 1.5 s. These are the worst ages of an unacknowledged frame. The changes were measured only together.

| backlog | before | after |
|---|--:|--:|
| 2 s | 1.61 s | 1.73 s, on six machines |
| 50 s | 4.28 s, and still 4.0 s after three moves and 10 s | 1.72 s, and 0.12 s after 5 s |
| 50 s, with round trips of 100 ms | 5.60 s and rising, after 10 s | 2.93 s, on six machines, as with no backlog |

Asking the nodes costs a dead supplier's slice about 0.1 s, since the first answer shows what it had stored and not reported.
A supplier whose messages to the leader were held up for 4 s kept its slice, and no acknowledgement was later than usual.

## What is not known

Why the supplier on 200 machines was silent was not recorded. If its whole machine stood still, it would be fenced today too.
