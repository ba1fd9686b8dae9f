# C150: Accepting the loss of two holders gives up acknowledged input more often

## Status

It was a fault of the test, and is fixed there.

## Who found it

An existing test, after sources began to [send unasked](../sending-unasked.md) and switches to be [guarded](../guard.md).

## How it shows

Both holders of the newest block are given up with `--accept-loss`, 0.1 s after it fell due, and its source is restarted. In 2 of 24 seeds the new source finds less than was acknowledged. The test allows 1.

## The cause

The test made the source deaf for 0.1 s, and killed it a millisecond after that. By the time of the trace, 4 of its 24 seeds failed.
In all four both holders had sent their receipts during the deafness, so those arrived in the source's last millisecond, and its last report to the controller had the frame before.
That is the stated limit: the operator has given up both holders of input of which no controller had heard.

## Fix

The test now takes the holders away with `ForgetNextHolders`, at the second sync, so the block has never been acknowledged. It allows no failure of any kind, and demands an expulsion in half of its seeds.
With its planted bug, which lets the holders back in, 5 of 24 seeds fail. The old form showed it in 6.

## Tests

`the_first_seeds_deliver_nothing_from_nodes_that_a_member_has_gone_on_without` in [forgotten.rs](../../crates/sim/tests/main/forgotten.rs)
