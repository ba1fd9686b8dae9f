# A103: A gateway or a trigger that lost its way to the leader missed changes, or hung

## Who found it

An independent test of the clients at 86724841.

## How it showed, and its cause

The fix of [C76](C76-output-stops-if-a-source-or.md) gave detours only to sources and readers that had a view. A gateway that was cut from the only controller missed a `replace`, and flagged frames as real that the new `unpack` misread.
A trigger hung, and its subscription stopped ingress. A standby could not take over.

## Fix

Every machine that a stream depends on takes [detours](../detours.md), and starts with a list of nodes. At first the operators of plain readers did too, which halved the readers that a node could carry.

## Tests

[test_cut_from_the_leader.py](../../tests/gateway/test_cut_from_the_leader.py), and [test_trigger_detours.py](../../tests/control/test_trigger_detours.py)
