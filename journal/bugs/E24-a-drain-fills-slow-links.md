# E24: The copies of a drain fill slow links, and stall output

## Status

Open. Each sender keeps one move under way, but three could meet at one receiver, whose input then queued: delay rose from 0.3 to 1.8 s, with a stall of 0.53 s.
Moves now take a third of their receiver's link at most. In two runs delay stayed under 1 s, but the stalls were 0.51 and 0.56 s. A third began 3.7 s late on a starved machine, and stalled for 3.4 s.
One block takes that link 0.28 s, and a frame can meet a move both on its way in and on its way out. So copies must go in parts.

## Who found it

An independent test of the operator's tools at 95b1462e.

## How it showed, and its cause

Four nodes had links of 1 or 2 MB/s, of which input filled 29%, and 20 s of input were kept. `drain` succeeded, and stalled output for 0.62 to 0.85 s in four runs of four. That breaks P4. d8f0b98b stalls as long.
With no input to copy there was no stall. It was 0.44 s with three nodes, and 0.16 s at 12 MB/s. Every output was exact.

`node/storage/copying.rs` paced all calm copies at a fixed 150 MB/s, with up to 4 MiB under way to each node, whatever the link carries. New input shares the link with them.

## Tests

[test_switches_slow_links.py](../../checks/finds/switches/test_switches_slow_links.py)
