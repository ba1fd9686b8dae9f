# B91: Reordered packets of heaps that outlast `--wait` miss the stream

## Status

Open. No fix was tried.

## Who found it

An independent test of the clients at 95b1462e. d8f0b98b has it too.

## How it showed, and its cause

Four sound antennas sent heaps of 0.64 s, each in one burst. With the last packet of each heap first, three of them lost 66 packets in all. With the packets shuffled, they lost 47 to 112 of 1,344.
Each showed in 3 of 3 runs, and packets in order were all kept. That breaks P79, and is a case that the fix of [B62](B62-right-packets-miss-the-stream-another.md) left.

The cause is not confirmed. Probably the overtaking packet counts as a leap, which sends the rest to the backlog.
That gives them up if a packet of the heap before had to wait for the clock, since `hear_early` takes that for a sign of a wrong one.

## Tests

[test_gateway_long_heaps.py](../../checks/finds/gateway/test_gateway_long_heaps.py)
