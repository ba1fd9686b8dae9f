# B93: Repeated packets of heaps that outlast `--wait` cost timely ones

It is fixed.

## Who found it

An independent test of the gateway at a0b3e875.

## How it showed, and its cause

Four antennas with right clocks sent heaps of 0.64 s, each in one burst and in order. Each packet came again after 10 ms, and once more after 0 to 1.5 s.
In 12 of 15 runs, 99 to 217 of the 1,792 timely packets were flagged as missing. No wrong sample was stored. That breaks P79.

f363b706 lost 7 to 37, in 11 of 15 runs. So the bug is older than the fixes of [B90](B90-a-wrong-clock-beside-long-heaps.md) and [B91](B91-reordered-long-heaps.md), but one or both of them made it worse.
By reading, each copy voted, and stale ones set the array clock back between bursts.

## Fix

See [one verdict for each heap](../one-verdict-for-each-heap.md). Only a packet beyond its antenna's furthest votes, and the vote is the greatest lead of the last heap and a half.

## Tests

`test_a_heap_whose_packets_are_repeated_is_kept` in [test_long_heaps.py](../../tests/gateway/test_long_heaps.py). It showed the bug only in some runs.
