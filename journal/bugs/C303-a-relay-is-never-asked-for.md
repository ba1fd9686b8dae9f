# C303: A source could wait for ever for a relay that it never asked for

## Who found it

The sweep of drawn faults beside a double loss, in one of 1,300 seeds. It needs no loss.

## How it showed

One block of a running source stayed unacknowledged, and the stream stopped there with every node up.

## The cause, and the fix

A relay was late, so the source offered the block to that node itself, and meant it to pass the block on to a third. The late receipt then came, so the source never sent the block, and only a sending asked for relays.
Each review of a block now asks too.

## Tests

`a_holder_that_got_the_block_from_another_node_is_asked_to_relay_it` in [block.rs](../../crates/protocol/src/client/source/block.rs)
