# C26: while some disks were full, output crawled

## Status

Open in part. Four causes are mended, but on a very rough network output still trails by more than the 5 s that the test first asked for.

## How it showed

Found by the review of a789985, in its part on the test suite.

In the simulator, four of six disks are full for 10 s. Input was taken at its full rate, and output ran at 56% of that. A test's limit had been eased from 5 s to 8 s.
Of 48 seeds, four trailed by 8 to 30 s.

## Cause

There were four, and a rough network made each worse.

1. A block that lay beyond its candidates was found only by a search, which began once it was the oldest one missing. So every block cost two timeouts.
2. A holder admitted only two tasks more than it has cores, as their input is usually on its own disk.
3. A task that was slow to gather its input was taken over, which dropped all that it had gathered. The next candidate fared the same, round and round.
4. A source passed over a full node for 250 ms. Full nodes that took longer than that to refuse took turns, and a block went seconds without reaching one with room.

## Fix

1. A node that has found input on a node that is no candidate asks there for all input, for the next 2 s (`pull/mod.rs`).
2. While the oldest task of a backlog waits for input, a holder admits up to 32 more (`node/work/admission.rs`).
3. A node gives way only once while it gathers a task. After that it goes on until it runs the task, or somebody has the result (`node/work/takeover.rs`).
4. A block is offered to the nodes that have refused it only after the others (`source/copies.rs`).

## Tests

`dealing::output_flows_while_all_the_candidates_of_some_frames_are_full` has its limit of 5 s again on its 16 seeds, which then trailed by 1.6 s at most.
On 32 further seeds the full disks may add 5 s, and the first limit of 5 s in all is kept beside that, marked as this bug. Two of those still trail by more than 5 s in all: seed 19 by 7.2 s and seed 44 by 5.2 s.
With no fault at all they trail by 5.0 s and 2.5 s. Seed 19 has a plan with state whose 32 requests in flight do not cover that network's delays.

Since snapshots are announced ahead (C25), seed 19 trails by 9.3 s, and by 3.8 s with no fault. So for that seed alone, the limit of 5 s more is marked too.
That is a shift of timing: with the announcing switched off it trails by 7.8 s and 5.0 s. Under 15 other timings of that program, it is 7.0 s against 7.4 s in one, and at most 1.3 s either way in the rest.

Since memos are saved at once (A25), all timings have shifted again. Seed 9 trails by 6.6 s, and by 6.1 s with no fault, so its limit of 5 s in all is now under the mark too. With that change switched off it has 4.4 s and 6.4 s.
Seed 19 trails by 13.0 s and 10.0 s, so the limit of 5 s more holds for every seed again, and has no mark.

Seed 40 went from 30 s to 4.4 s. It trailed by 14.6 s with no fault at all until the second point was mended, since each of its tasks fetches a dozen frames of history.
None of this was run on real processes.

## Cost

Up to four more small requests for each block while input overflows. Two nodes may gather the same task.

## What was tried and failed

The third point alone left seed 40 at 18 s.

The fixes of [C36](C36-crawl-on-the-smallest-disks.md) do not help: they concern a used-up allowance, and here the file system is full.

More requests in flight do not cure it. With 64 in place of 32, seed 19 goes from 6.1 s to 3.3 s with no fault, but only from 7.3 s to 5.7 s with the full disks. With 128 it is no better.
Seeds 40 and 44, which had drifted to 5.9 s and 6.3 s, do not change at all. In seed 44 it is input that stalls, for seconds at a time, while five sources ask full nodes in turn over links that are slow to refuse.

So a node that has refused was also passed over for longer, beside the 64 requests. The worst of seeds 16 to 48 was 5.2 s with 750 ms, 4.9 s with 1 s, and 5.5 s with 1.25 s.
That is a gain of 2 s, but under the limit only by luck. And on two or three nodes every passing refusal would stop input for that second. It was dropped.
A time that grows with each refusal in a row was tried next. It began at 250 ms, doubled up to a cap, and ended with the node's next receipt. These are the worst delays of seeds 0 to 47, in seconds:

| cap | mean | seed 9 | seed 19 | seed 40 | seed 44 |
|---|--:|--:|--:|--:|--:|
| 250 ms, as today | 1.32 | 6.6 | 7.4 | 7.0 | 7.5 |
| 1 s | 1.26 | 8.9 | 7.2 | 6.4 | 6.8 |
| 2 s | 1.18 | 5.5 | 6.8 | 4.8 | 6.7 |
| 4 s | 1.21 | 5.4 | 7.4 | 5.7 | 6.5 |

No cap meets the limit, and each would keep input waiting for a node that has room again. It was dropped too.

## Attacks

The new assertion for seeds 16 to 48 was weaker than the one it replaced, so that is back, under its mark.

Only read: a node that has given way once still stands by when somebody has the result, and its requests for input have their own timeouts.
So the change can cost work that is done twice, but no answer and no progress.
