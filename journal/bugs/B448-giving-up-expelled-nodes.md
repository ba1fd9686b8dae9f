# B448: Giving up expelled nodes in silence

## Who found it

Independent tests of the input path and of the operator's commands at 572a65b0.

## How it showed

A host came back later than `--give-up-after`. Its nodes ran and never served, `status` left them out and was all clear, and all input lay on the other host. Input that they had kept for dumps was lost too.

## The cause

To end the wait of a source, giving up wrote off every node that was down, and the next adoption expelled them. A node believes its own word that a block is replicated over any adoption, so expulsion was the only guard against a second value.

## The fix

The view only notes that sources wait no longer for such a node. An adoption that may have missed replicated blocks is marked, and overrules those like any others. So the node can rejoin. See [the census](../census.md#giving-up-concerns-input-and-never-a-node).

## Tests

`test_nodes_that_a_source_has_gone_on_without_stay_listed_and_bring_back_what_was_kept` in [test_giving_up.py](../../tests/storage/test_giving_up.py), and [forgotten.rs](../../crates/sim/tests/main/forgotten.rs), whose nodes now come back.

## Cost

Format. Nodes that 572a65b0 had given up are listed as down again.
