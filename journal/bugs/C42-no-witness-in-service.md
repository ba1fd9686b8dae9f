# C42: a restarted node that is alone in service served nothing, although a drained one was there

## Status

Fixed. Nothing was lost, and no answer was wrong. It came with the fix of [A22](A22-two-faced-source.md).

## How it showed

Found by an attack on the first fix of [A22](A22-two-faced-source.md).

One of three nodes was drained. The other two were killed, and one of them came back. No output of the acknowledged input came in a minute. Without the drained node, the same wait is by design (K16).

## Cause

A restarted node served a block only once a second node had taken or witnessed it. Repair asked only the frame's candidates, and those are nodes in service.

## Fix

At first, the block was shown to any live node. Now there are no witnesses, since the jury of A22 has made them needless, and a node serves acknowledged input by itself.

## Tests

`test_output_flows_if_the_only_node_in_service_has_restarted_and_another_is_drained` in `tests/storage/test_drained_holders.py`. It failed without the first fix.

## Cost

None.

## What was tried and failed

Nothing.

## Attacks

These were made on the first fix, by reading only. A drained node is one of the at most three that A22's first fix counted, so any two that agree to a block still share a node with any other two.

The staging of the other tests in that file changed with [C37](C37-restarts-on-the-smallest-disks.md), as input alone no longer fills the small nodes.
A second reader found it as strict: they are as full when the reader starts, and now stay so.

Another reader found nothing in the commit itself. The deletion of the witness is attacked in [A22](A22-two-faced-source.md#attacks).
