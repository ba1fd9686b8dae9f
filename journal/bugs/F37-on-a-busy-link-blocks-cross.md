# F37: On a busy link, blocks crossed it up to twice. Third copies stayed while a source was away

## Who found it

An independent test of storage, at d8f0b98b.

## How it showed, and its cause

A source had a home, and a link of 12 MB/s. With blocks of 256 KiB each byte crossed it 1.4 times, and the feed got 7.4 to 8.6 MB/s. With blocks of 16 MiB it crossed 1.8 to 2 times.
A worker counted as late 1 s after the home's receipt, although its copy only waited for the source's link. A spare then got the block over that same link.

While one source was away, three restarts left 1,906 copies where 1,336 would do. A copy is freed only if the view shows that its block was acknowledged.
The view had only the slowest source's position, and each source's last mark.

## Fix

A block with a copy at home now waits for the link as others do: until a younger block has overtaken it, or no other machine has answered for 0.7 s.
That holds only while the source has lately fallen behind, or while the worker says that a long message is arriving, for at most 1 s for each MB.
In one run each, bytes then crossed 1.02 times at 11.3 MB/s, and 1.00 times with the large blocks.

From cluster version 30, the leader records how far a source is acknowledged once the view has trailed its word for 3 s.

## Tests

[test_full_uplink.py](../../tests/ingest/test_full_uplink.py), and [test_third_copies.py](../../tests/storage/test_third_copies.py)

## Cost

A source that has lately fallen behind can take 0.7 s longer to turn from a paused worker, if no younger block overtakes.
While a source leads by over 3 s, the list of sources is committed every 3 s.
