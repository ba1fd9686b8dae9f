# D10: a gateway listened anywhere and to anybody, and nodes never checked a table against its hash

## Status

Fixed. Beyond loopback a gateway needs `--senders`, except on a multicast group, whose senders the network's routing chooses. SPEAD cannot show that an address is not forged.

## How it showed

Found by the review of a789985, in its part on security.

Both halves were found by reading, and then staged.

- Without credentials, a gateway listened on `0.0.0.0` and on a multicast group of any interface. A stranger's heaps that came first were stored in place of the digitiser's.
- In the simulator, a caller with `control` sent the nodes zeros under the hash of a table that another had just staged. The output was then wrong.

## Cause

The gateway's socket did not go through the check that every other listener has. And a node took a chunk's key on trust: a chunk alone cannot be checked against the hash of a whole table.

## Fix

- Without credentials a gateway listens only on loopback, and drops packets from anywhere else. `--senders` names the subnets that may send.
- A table's entry lists the BLAKE3 chaining value of each chunk, which merge into the table's hash. A node checks both that, and the chunk against its value (`view/table_hash.rs`). The hash itself is unchanged.

## Tests

`tests/gateway/test_gateway_port.py`; `a_node_takes_no_table_that_does_not_match_its_hash` in the simulator; unit tests in `view/table_hash.rs` and `gateway/subnet.rs`.
The test of the stranger was seen to fail before the fix with `--senders` left out, since the option is new.

## Cost

- A cluster with no credentials can no longer take real digitisers.
- Format and protocol: a version of over 4 MiB takes 32 bytes of the view for each chunk, until it expires.
- Every node hashes every chunk that it is sent, on the thread that handles its messages.

## What was tried and failed

Nothing.

## Attacks

With no credentials, a gateway refused `[::]`, `[::ffff:0.0.0.0]`, the broadcast address, multicast groups of both families, `--interface 0.0.0.0`, and `0.0.0.0` with `--senders`.
The check of chunks was only read, for a forged entry that splits the same tree into other chunks. None passes, since a chaining value depends on its chunk's offset and length.
