# C114: A node dropped a renewed source's offer, and input stopped for good

## Who found it

Seed 7208830 of the simulator, one of 10,000 fresh ones at 69461e10. d8f0b98b has the same line.

## How it showed, and its cause

Two nodes restarted in turn, and one had a slow link. A source renewed itself, and offered a frame again while that node was still writing its first block of the frame. The offer waited there for a newer view.
When the first block was synced, the node dropped whatever offer waited under its key, with no answer. There was no third node to turn to, so the source waited for ever. Nothing was lost.

## Fix

An acknowledgement ends only the offer of that very block, as it already did in the queue of grants.

## Tests

`the_acknowledgement_of_an_earlier_block_leaves_the_offer_of_its_successor` in [writers.rs](../../crates/protocol/src/node/storage/writers.rs). It was not staged on real processes.

## Cost

None.
