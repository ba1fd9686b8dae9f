# B90: One wrong clock costs the other antennas samples if heaps outlast `--wait`

It is fixed, by [one verdict for each heap](../one-verdict-for-each-heap.md): zeros wait until the clock has passed the end of their heap, so no vote brings them forward. The fix below was that of c374c22e, and is gone.

## Who found it

An independent test of the clients at 95b1462e. d8f0b98b has it too.

## How it showed, and its cause

Four antennas sent heaps of 0.64 s, each in one burst. One then stamped its heaps 1.28 s ahead, and sent them 0.3 s after the others.
The sound three lost 420 to 432 of their next 768 packets, in 3 of 3 runs. With the same timing and a right clock they lost none. That breaks P79 and P102.

The cause was found by reading. Between bursts no majority is live, so the controller gave the furthest live vote as the front, and that was the wrong one.
`Gateway::handle_time` cut it to the coasting clock, so zeros ran into the heap that the others had yet to send.

## The earlier fix

A vote that is ahead of a set clock no longer counts towards the front. That holds also where it would complete a majority, which made it the front too.

The first version left such votes out altogether. But output must go on while any digitiser sends, even a wrong one. So such a vote still brings the front to 4 s behind the clock.
That is under the 5 s of silence after which one slice may close a run.

With the new front, seed 2010 of the gateway's simulation met an older fault, and believed a clock that lagged. A packet that had waited as early ended the doubt of that clock, although overdue packets had come after it.
Now only a packet that came after the last of those ends it.

## What it left

An independent test of the gateway at a0b3e875 set one clock half a heap (0.32 s) ahead. With the packets in order or shuffled, each sound antenna still lost 30 to 79 of its 448 packets, in 5 of 5 runs. Before the fix it lost 141 to 188.
With the packets reversed, one run lost none. The cause was not found, and no further fix was tried, for lack of time.

## Tests

[test_long_heaps.py](../../tests/gateway/test_long_heaps.py) has a clock that is two heaps ahead, and one that is half a heap ahead.

## What the earlier fix cost

If only clocks that are ahead are heard, zeros come 4 s later. Heaps of over 4 s are not protected. This fix or that of B91 made [B93](B93-repeated-packets-of-long-heaps.md) worse. Speed was not measured.
