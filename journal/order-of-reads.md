# The order of reads behind a backlog

**A backlog now clears about twice as fast, and each block is read about once.** The order of reads mattered less than three kinds of repeated read.

## The problem

A backlog had gaps of seconds with no switch. Readers ask for a whole window of frames, and a node gave its disk an eighth of its memory in reads, in the order of the requests. The next output waited for all of those. Each block was read 1.6 times or more.

## What was built

1. **No takeover of a frame that waits for its disk.** Its worker [goes on bidding](only-queued.md).
2. **Reads for requests wait in a queue,** the oldest live frame first. A trailing reader's frames get one turn in four. The disk has two reads, and as many more as it ended in the last 50 ms, so no constant depends on its speed.
   Fetches, copies and checks pass the queue. A source that adopts its newest block would otherwise wait for the whole backlog.
3. **Look-ahead that is not in memory comes from its frame's worker,** which must read the block anyway. Without a home, the previous frame's worker read its own whole copy for a ninth of it.
4. **A hedged read must earn the next.** A busy disk seems slow, so every node fetched its whole queue from the others, whose disks were as busy. Many of those fetches timed out, and were read twice.
   A holder is now asked for one block at first, and for more only while it is quicker than our disk.

## Measurements

Eight nodes with homes took 11.7 MB/s in frames of 1 MiB, behind a backlog of about 110 s. Each disk moved 7.3 MB/s, which is five times its share of the input.
Each row is one run of a development build on two cores of a busy machine, and every output was exact. Frames and gaps are for 35 s. Reads are for 33 s of those, for each block of the frames that were computed then.

| dealt by the ring | frames delivered | longest gap, s | reads of a block |
|---|--:|--:|--:|
| before | 522 | 0.68 | about 2 |
| 1 and 2, with at most four hedged reads at a holder | 729 | 0.38 | 1.49 |
| those and 3 | 841 | 0.42 | 1.25 |
| the same, with no limit on hedged reads | 841 | 0.54 | 1.25 |
| the same, with one at a holder | 982 | 0.47 | 1.02 |
| the same, with none | 1,189 | 0.56 | 0.88, since some were in memory |
| **all four** | 935 | 0.45 | 1.05 |

| dealt by forecasts | frames delivered | longest gap, s |
|---|--:|--:|
| before | 654 | 1.69 |
| 1 | 676 | 1.69 |
| 1 and 2 | 788 | 0.59 |
| 1 and 2, with no hedged reads | 542 | 0.85 |
| **all four** | 774 | 0.60 |

Hedged reads cost a fifth where the disks have equal work, and gain a third where they do not. They stay, since they also cover a disk that is really slow.

## Wrong guesses

- That the order loses throughput because a short queue loses its share of the disk to writes. An earlier trial of the order alone, e599947d, delivered up to 23% less in its two quietest runs. Here the disks were full with the order and without it.
- That hedged reads cause no repeats. Takeovers hid those.

## The room for a backlog

Eight disks took input until two copies filled 66% of them. The limit leaves out two disks or a twelfth, whichever is more, and 7% of the rest. That is 46% of four disks, 77% of twelve, and 85% of 24 or more.
One of the two is for a lost node. The other is needed only if that node's partner has all the free room, which the dealer's shares make unlikely but do not rule out.
Trusting them would raise eight disks from 70% to 80%, and change nothing from 24 on. It was not built.
