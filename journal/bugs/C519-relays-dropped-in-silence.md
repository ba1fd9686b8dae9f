# C519: After a burst, acknowledgements stood still for a minute or more

## Who found it

An independent test of retune at its limits, at 572a65b0. It took no fault.

## How it showed

18 sources beside 6 nodes caught up on 2,500 frames, with reads of 4 ms. The nodes had 95% of the copies after 6 s, and the last blocks took over 39 s more, on idle cores.

## The cause

Late homes were passed over, so workers relayed the second copies. A worker read one block at a time, and sent nothing past it. After 4 s it dropped the relay, with all that were queued for that node, and did not tell the source.
The source gave a copy up only if its node had stored nothing at all, and repair left the block to the source.

Reading found three more silent ends. A request was ignored if the worker's deals differed from the source's, or if that node had been named before. The receipt for a flushed block ended the relay of the whole block.

## The fix

Every relay ends in a receipt or in word that there will be none, and a source has a timeout of its own. See [relays before repair](../relays-before-repair.md).

## Tests

`every_relay_that_is_dropped_is_listed_and_overdue_repair_drops_none` in [copying.rs](../../crates/protocol/src/node/storage/copying.rs), the test in [relays.rs](../../crates/protocol/src/node/storage/relays.rs),
and `a_relay_is_given_up_although_its_destination_stores_later_blocks` in [lanes.rs](../../crates/protocol/src/client/source/lanes.rs). The first case was run again, and the whole test then took 7 s.

## Cost

A relay that is 0.7 s later than twice the usual time is sent by its source too, so that block may cross the source's link twice.
