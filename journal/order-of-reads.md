# The order of reads behind a backlog

**Reading the oldest frame first shortened the gaps, but was not kept.** It may slow the backlog's shrinking, and it does not have blocks read once. The code is in e599947d.

## The problem

A backlog has gaps of seconds with no switch. Readers ask for a whole window of frames, and a node gives its disk an eighth of its memory in reads, in the order of the requests. The next output waits for all of those.

## What was built

Reads for requests wait in a queue, the oldest frame first. The disk has two reads, and as many more as it ended in the last 50 ms, so no constant depends on its speed.
Fetches, copies and checks pass the queue. A source that adopts its newest block would otherwise wait for the whole backlog.

## Measurements

Eight nodes took 11.7 MB/s in frames of 1 MiB, dealt by the ring, behind a backlog of about 110 s. Each disk moved 7.3 MB/s, which is five times its share of the input. Figures are for 35 s, and every output was exact.
Each cluster had one core of a very crowded machine, whose load was between 60 and 300 on 32 cores. Each row is one seed on one development build, with both runs at the same time.

| longest gap, s: as asked | oldest first | frames delivered: as asked | oldest first |
|--:|--:|--:|--:|
| 10.9 | 1.5 | 79 | 538 |
| 1.5 | 1.9 | 533 | 536 |
| 17.5 | 1.2 | 37 | 547 |
| 4.0 | 1.1 | 318 | 615 |
| 3.0 | 1.3 | 301 | 542 |
| 1.5 | 1.0 | 559 | 614 |
| 1.0 | 1.1 | 624 | 584 |
| 3.5 | 0.8 | 642 | 495 |

c374c22e had gaps of 6.1, 1.7, 1.2 and 4.8 s, and delivered 462, 398, 370 and 363 frames. The median read took 1.3 to 2.0 s as asked, and 0.65 to 0.76 s in order.

The two worst runs may show the machine more than the order, since their input was already late before the readers returned. The last two rows were the least disturbed, and there the ordered disks ended 12% and 20% fewer reads.
Why was not traced. A short queue may lose its share of the disk to writes. No gap came below the 0.5 s that a switch needs.

## Why blocks are read twice

In order, a block was still read 1.4 to 1.6 times. One run had 6,522 reads of 4,307 blocks. Only 87 repeated a read on the same node, and 2,128 were of the block's other copy. So neither the order nor the cache is the cause. There are two others:

- A fifth of the frames were gathered by more than one node. A bid knows nothing of the disk, so a frame that only waits for its reads is taken over.
- The previous frame's worker reads a whole block for its look-ahead, if it holds the second copy. This was seen in the trace, and not counted.

A wrong guess was that hedged reads cause the repeats. Without them a block was read 1.7 times, and the gaps were 1.5 and 9.0 s.

## What is left to try

Stop takeovers of frames that only wait for a disk, and send the look-ahead with its frame. Then measure the order again on a quiet machine, with a share of the disk for reads.
