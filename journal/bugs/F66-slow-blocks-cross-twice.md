# F66: Some blocks that take a second to cross their link are sent twice

## Who found it

An existing test, which passed until sources began to [send unasked](../sending-unasked.md).

## How it shows

A feed sends ten blocks of 16 MiB at 9 MB/s over a link of 12. Each byte crossed 1.2 times in four runs, and 1.4 times in a fifth. The feed got 7.7 to 8.3 MB/s. Nothing is lost.

## The likely cause

It has not been traced. A ping waits behind its block, so the node seems silent after 0.26 s, and a spare gets a copy too.
Nodes used to send keep-alives while a granted block arrived. Now the first word of progress is `Receiving`, after 0.5 s, and that does not end a silence.

## A fix to try

Both changes are in [copies.rs](../../crates/protocol/src/client/source/copies.rs).

- `judge_copies` should send no ping while nothing later has been stored, and the block may well be crossing still. That is its length at `MIN_RATE`, up to 0.7 s.
- `add_copies` should count on a copy that `is_crossing`, even if its node is silent.

Both were tried in 5f7e8921, though not on this test. The first made `a_plan_that_the_links_cannot_carry_does_not_hold_up_input` fail in the model, so they were [taken out](../weak-machines.md#what-failed).

## Tests

`test_privileged_a_large_block_crosses_once_at_three_quarters_of_the_links_rate` in [test_full_uplink.py](../../tests/ingest/test_full_uplink.py)
