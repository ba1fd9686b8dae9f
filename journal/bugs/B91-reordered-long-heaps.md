# B91: Reordered packets of heaps that outlast `--wait` miss the stream

## Who found it

An independent test of the clients at 95b1462e. d8f0b98b has it too.

## How it showed, and its cause

Four sound antennas sent heaps of 0.64 s, each in one burst. With the last packet of each heap first, three of them lost 66 packets in all. With the packets shuffled, they lost 47 to 112 of 1,344.
Each showed in 3 of 3 runs, and packets in order were all kept. That breaks P79, and is a case that the fix of [B62](B62-right-packets-miss-the-stream-another.md) left.

The overtaking packet counted as a leap, which sent the rest to the backlog.
That gave them up if a packet of the heap before had had to wait for the clock, since `hear_early` takes that for a sign of a wrong one.

## Fix

A leap by a packet of a heap that outlasts `--wait` does not count against such a heap of which a packet comes in time. Its overtaken packets leave the backlog at once, and later ones have the usual wait.

To measure leaps from the start of the heap would be simpler. But after an outage within a heap whose packets leave as they are sampled, a clock that lags would then be believed. That was not built.

## Tests

`a_long_heap_is_kept_in_any_order_although_the_one_before_was_doubted_for_a_moment` and `a_clock_that_lags_is_not_believed_after_an_outage_within_a_long_heap` in [scripted.rs](../../crates/gateway/tests/main/scripted.rs).
The tests on real processes, in [test_long_heaps.py](../../tests/gateway/test_long_heaps.py), passed 3 of 3 runs with the fix.

## Cost

This fix or that of B90 made [B93](B93-repeated-packets-of-long-heaps.md) worse: if each packet of such heaps is repeated, 99 to 217 of 1,792 are flagged as missing, where 7 to 37 were.
Both fixes are kept, because their bugs took plainer use. Speed was not measured.
