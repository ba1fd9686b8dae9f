# A51: the descriptor of a heap's first channel was ignored

## Status

Fixed.

## How it showed

Found by an independent tester. An F-engine, played by spead2, gave item 0x4103 the type `<u2` and said so. Its heap for channel 4,096 was taken, and those bytes read as channel 16.

## Cause

Layouts added items that place a heap, but only the timestamp, the antenna and the samples were checked against descriptors.

## Fix

One list, `Layout::item_ids`, has every item that is read. All are checked alike.

## Tests

`test_an_engine_that_describes_its_channel_as_little_endian_is_refused` in `tests/gateway/test_layout_edges.py`.
