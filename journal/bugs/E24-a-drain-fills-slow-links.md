# E24: The copies of a drain fill slow links, and stall output

## Status

Open. Copies that only move a block are now paced by their answers, one at a time at least. Stalls were then still 0.58, 0.66 and 0.79 s, in three runs at once on a crowded machine. Why was not traced. One block takes such a link 0.14 s, so copies may have to go in parts.

## Who found it

An independent test of the operator's tools at 95b1462e.

## How it showed, and its cause

Four nodes had links of 1 or 2 MB/s, of which input filled 29%, and 20 s of input were kept. `drain` succeeded, and stalled output for 0.62 to 0.85 s in four runs of four. That breaks P4. d8f0b98b stalls as long.
With no input to copy there was no stall. It was 0.44 s with three nodes, and 0.16 s at 12 MB/s. Every output was exact.

`node/storage/copying.rs` paced all calm copies at a fixed 150 MB/s, with up to 4 MiB under way to each node, whatever the link carries. New input shares the link with them.

## Tests

[test_switches_slow_links.py](../../checks/finds/switches/test_switches_slow_links.py)
