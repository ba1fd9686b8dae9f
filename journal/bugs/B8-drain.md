# B8: `drain` returned while the node had a copy that mattered, and a drained node put itself back in service

## Status

Fixed.

## How it showed

Found by the review of a789985, in its parts on storage and on the control plane.

A block that was still being synced as a drain began was acknowledged on the drained node and one other. A drained node that was silent for
three seconds came back as `up`, and was dealt input.

## Cause

A drain waits only for the blocks from before it began, yet a draining node's receipt counted for later ones. To mark a node down forgot that it was drained.

## Fix

- A source counts only the receipts of nodes in service. A draining node's copy settles only the blocks that its drain waits for.
- A drain asks all nodes twice. A node that had reported, and then got a block whose only other copy was on the draining node, was not waited for.
  The second round counts only if its roster changed no member. At first, a drain that began in the same commit as another's second round took that for its own.
- The roster remembers that a node was drained when it went down. Only a restart or `--undo` clears that, and `--undo` now works while it is down.

## Tests

`a_draining_node_settles_only_the_blocks_that_its_drain_waits_for` and `a_drain_that_begins_with_the_second_round_of_another_has_two_rounds_too`
fail without the fix. On real processes: both tests of `storage/test_drain.py`,
and `control/test_drained.py`.

## Cost

A drain takes one more commit and heartbeat. If one of only two nodes in service fails, a draining node no longer stands in for it, so ingress
waits until it returns or the drain is undone. A member of the roster takes one more byte.

## What was tried and failed

Nothing.

## Attacks

A drain beside a full host returned, and the drained node and one more were then wiped without loss. The rounds are counted in a unit test, which fails without the fix, but no test stages the loss that the second prevents.
