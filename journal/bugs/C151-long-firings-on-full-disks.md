# C151: A program with long firings stops on full disks

## Who found it

An existing test, after sources began to [send unasked](../sending-unasked.md) and switches to be [guarded](../guard.md).

## How it shows

`retune sim --seeds 10000000146` breaks `Progress`. One reader has 2 of 4 tokens, and `status` waits for it "to confirm `long0` beyond 0: the disks are full, so ingress is held". No output is wrong.

## The cause

It has not been traced, and no fix was tried.

## Tests

`long_firings_keep_every_promise` in [long.rs](../../crates/sim/tests/main/long.rs)
