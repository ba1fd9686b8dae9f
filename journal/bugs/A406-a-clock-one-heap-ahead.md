# A406: The first packets of a long heap that was one heap ahead were flagged as real

## Who found it

A review of 572a65b0, whose manual stated it as a limit.

## How it showed, and its cause

They look like those of a sender that sends each packet as it is sampled. They waited only half of `--wait` for the early packets that give the clock away, and a slower burst outlasted that.

## Fix

They wait for as long as the heap's end is ahead of the clock, and 4 s at most. If all the early packets are lost, or a path is as slow as the clock is ahead, [a right sender is the twin](../twins-at-the-gateway.md).

## Tests

[long_heaps.rs](../../crates/gateway/tests/main/long_heaps.rs), [twins.rs](../../crates/gateway/tests/main/twins.rs)

## Cost

The samples of a heap that is longer than `--wait`, and is sent as it is sampled, are delayed by up to its length, and are copied once more.
