# C8: a client on a slow link never got an answer through

## Status

Fixed. One slow link that several nodes share is [C38](C38-one-slow-link-to-many-nodes.md).

## How it showed

Found by the review of a789985, in its part on flow and memory.

If one block or answer took over 4 s on a link that lost nothing, it was sent again for ever. Two readers whose answers each took over a second cut each other off in turn.

## Cause

Only whole messages counted as signs of life, and a ping waits behind a long one. A node likewise saw only whether a client had read a whole answer.

## Fix

A connection reports twice a second that a long message has got further (`StateMachine::arriving`), and its receiver tells the sender (`Message::Receiving`).
While that goes on, a peer is not hung up on, accused or taken to be gone, and a reader is not cut off. It still counts as silent, so its work is also asked of others.
Clients that wait for the same allowance are served in turn. Three siblings are mended in the same way: a long view or request on the link to the controller, chunks of tables that a client
sends or fetches, and the blocks that a restarted source adopts.

Two limits remain. A request to the controller must arrive within its lease of 10 s, which the largest program needs 2 Mbit/s for; its client is told that it failed.
And if the very first message on a connection takes over 4 s, the connection is made once more, beginning with a ping.

## Tests

`tests/clients/test_slow_client_link.py`. `slow_links.rs` in the simulator, whose clients' links can now have a bandwidth. Unit tests in `uplink/peers.rs`,
`uplink/controller.rs`, `node/clients.rs` and the crate `net`. Slow links between nodes, and slow transfers of tables and adopted blocks, were not run.

## Cost

A new message, and a new version of the protocol. A node behind a very slow link is no longer marked down for it. A client that reads slowly keeps its part of its right's allowance,
so it can delay others with that right by the time of one answer.

## What was tried and failed

Nothing failed. Bytes that a socket has taken were not used as the sign, because it also takes them for a peer that is dead.

## Attacks

The simulator's test and the unit test in `uplink/peers.rs` fail if progress is not noted.
Six callers with `read` that read nothing and claim to be `Receiving` stop an honest reader for as long as they go on. That is within what a shared right allows, and `read` can hold output back anyway.
The same callers with `watch` did not slow it.
Only read: a dead or stuck peer cannot look alive, since `Receiving` comes from its state machine, a message that gains under 2 KB a second is cut off after 30 s, and a peer that trickles still counts as silent.
