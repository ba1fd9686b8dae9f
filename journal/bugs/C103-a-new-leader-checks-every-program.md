# C103: A run whose programs were slow to check had no leader for that long after each election

## Who found it

The fix of [E1](E1-slow-check-of-a-guest.md) foresaw it.

## How it showed, and its cause

A new leader checked all running programs before it answered anybody. With a program whose check takes 0.63 s of a processor, the election took 0.71 s of it.

## Fix

A standby reads the records every 2 s, checks new programs on another thread, and keeps their graphs for its election. In one run, the election then took 0.07 s.

## Tests

[test_slow_programs.py](../../tests/control/test_slow_programs.py)

## Cost

A standby holds the graphs in memory, and reads all records from etcd every 2 s. A controller still has to check the programs if it has only just started, or if they came in the last seconds before its election.
