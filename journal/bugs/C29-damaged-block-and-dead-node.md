# C29: a damaged, unacknowledged block and a dead node hold a restarted source

## Status

Open where the dead node and the damaged block are on different hosts, and there it cannot be fixed without breaking P27. It is [mended](../lost-hosts.md) where they share a host.
It was G6. Nothing is lost, and no answer is wrong. `retune forget` of the dead node, accepting the loss, ends the wait, and status asks for it.

## How it showed

Found by [the simulator](../simulator.md), before the review of a789985, which listed it as a bug.

In the simulator one of three nodes dies for good and another is away, so nothing is acknowledged. Blocks on the third rot, and the source restarts with the same bytes.
It goes on only once the operator has forgotten the dead node.

## Cause

To the cluster the damaged block looks like an acknowledged one whose other copy is on the absent node ([the simulator's journal](../simulator.md)).

## Fix

Two nodes of one host cannot acknowledge a block, so a damaged block is passed over if the only absent nodes share its host.

For different hosts no fix is possible. Take two runs in which node b has synced a block, the source and node a then stop, and b's copy rots.

1. Node a had synced it too, and the source was acknowledged. Its word of that reached nobody.
2. The block never got to a.

Every live process has the same state in both, and a new source must be told where it begins before it shows a byte. If it is told to begin at the block, then in run 1 it begins before what was acknowledged,
which breaks P27, and a source that cannot repeat its samples replaces some that a may yet bring back (P11, P26). If it is told to begin after the block, then in run 2 the stream has a gap for ever (P3, P7).
So it must wait for a, or for a person to give a up.

A strong hash in every label would make only another operation safe: one in which a caller offers to repeat that very block. It would not help a live source.

## Tests

`scripted::a_restarted_source_that_sends_a_damaged_block_again_needs_no_operator` in the simulator. Its mark excuses only that a node had to be forgotten.
The mended case has `machines::a_damaged_block_is_passed_over_if_the_only_dead_node_shares_its_machine`.

## Cost

None.

## What was tried and failed

No fix was built, for the reason above. The offer to repeat a block is untried. It needs a digest in the label of every block, which members do not compute today, and a source that sends before it knows where it begins.

## Attacks

The proof was read, and holds, as long as a source is told where it begins before it sends anything.
