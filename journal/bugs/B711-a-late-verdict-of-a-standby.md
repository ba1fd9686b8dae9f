# B711: A standby's late verdict refused a sender that the active gateway had heard whole

## Who found it

An independent test of the input path at 09c47c97, on real processes.

## How it showed, and its cause

A paused standby missed one packet of repeated descriptors, and told of it 2 s later. The active gateway overruled such a verdict only if it arrived within a second of the heap.

## Fix

It is also overruled if it was made within a second of the heap, by its version. Dropping the limit would be wrong: senders use heap numbers again, so the verdict may be on a later heap that only the standby heard.

## Tests

[descriptors.rs](../../crates/formats/tests/main/spead/descriptors.rs)

## Cost

If the two clocks differ by over a second, a late verdict still stands until the next descriptors.
