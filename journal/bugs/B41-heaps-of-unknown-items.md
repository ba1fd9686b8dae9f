# B41: heaps with none of the expected items vanished, with every count at zero

## Status

Fixed.

## How it showed

Found by an independent tester, who sent the items of a MeerKAT F-engine. Only `packets` rose.

## Cause

Any heap without item 0x3300 was taken for descriptors or for somebody else's news, and dropped before anything was counted.

## Fix

`spead/decoder.rs`. A packet is passed over only if its heap is known to hold nothing but descriptors, stream control, a timestamp or an antenna.
The others count as `unknown` and are salvaged. Their sender is named with the items that it sent.

## Tests

`a_heap_with_none_of_the_expected_items_...` in `crates/formats/tests/main/spead.rs`, and `test_heaps_with_none_of_the_expected_items_are_counted_and_salvaged` in `tests/gateway/test_senders.py`.

## Cost

A digitiser's other news takes room in the salvage file.

## What was tried and failed

Nothing.
