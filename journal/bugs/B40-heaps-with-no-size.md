# B40: heaps that did not state their size were all lost

## Status

Fixed.

## How it showed

Found by an independent tester. Every packet was counted as malformed.

## Cause

The parser demanded item 2, which SPEAD makes optional.

## Fix

`spead/packet.rs`. A packet is placed by its own timestamp, antenna and offset, for which the heap's size is not needed.

## Tests

`stamped_packets_are_placed_in_any_order_...` in `crates/formats/tests/main/spead.rs`, and `test_a_heap_need_not_state_its_size` in `tests/gateway/test_senders.py`.

## Cost

None. `--join-heaps` cannot join such heaps, so their unstamped packets are salvaged.

## What was tried and failed

Nothing.
