# C150: Accepting the loss of two holders gives up acknowledged input more often

## Who found it

An existing test, after sources began to [send unasked](../sending-unasked.md) and switches to be [guarded](../guard.md).

## How it shows

Both holders of the newest block are given up with `--accept-loss`, 0.1 s after it fell due, and its source is restarted. In 2 of 24 seeds the new source finds less than was acknowledged. The test allows 1.

## The cause

It has not been traced. Blocks are now stored a round trip sooner, so the newest is probably acknowledged more often before the fault. That is a stated limit only if the controller never learned of the acknowledgement, which the test does not check.
Trace both seeds. If that is so, stage the test with `ForgetNextHolders`, allow no such ending, and see that it still catches its planted bug.

## Tests

`the_first_seeds_deliver_nothing_from_nodes_that_a_member_has_gone_on_without` in [forgotten.rs](../../crates/sim/tests/main/forgotten.rs)
