# B51: A lost host's copies are never restored to a new, empty host

## Who found it

An independent test of the operator's tools, and one of storage, at d8f0b98b.

## How it showed, and its cause

After the loss of a host behind a long backlog, some blocks had both copies on one host, and a new, empty host got none. Repair looked beyond a block's full candidates only if its partner was lost or draining, and then ignored hosts.

## Fix

A block without a copy on a second host goes to any node of one. Nodes that have never refused a copy are tried first.

## Tests

`a_block_on_one_host_goes_beyond_its_candidates_and_past_full_nodes_to_an_empty_one` in [repair.rs](../../crates/protocol/src/node/storage/repair.rs).

## Cost

Such a block can have three copies until it is read, or a candidate has room.
