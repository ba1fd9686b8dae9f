# A481: A drain, or a turn with no link, forgot a refusal

## Who found it

Independent tests of the connectors and of the operator's commands at 572a65b0.

## How it showed, and its cause

A gateway had refused a sender for its descriptors. In one case it was stopped, and all nodes that it had known were drained. In the other a standby that could not call it took the turn.
The next gateway had `--layout`, and flagged all that sender's samples as real. Only a running source sent its handover note to new nodes, and only a recovery scan read it, which a turn does not have.

## Fix

See [A sender's standing](../standing-of-senders.md).

## Tests

[test_standing.py](../../tests/gateway/test_standing.py), [handovers.rs](../../crates/sim/tests/main/handovers.rs)

## Cost

A gateway's move asks every node once, within the 0.3 s before its edge. After a change of the roster, each node that has a note sends it to one or two others.
