# C81: `add`, `replace`, `set`, `switch`, `drain` and `submit` were neither done nor refused

## Who found it

An independent test of live changes, and one of the operator's tools, at d8f0b98b.

## How it showed, and its cause

The third `add` or `replace` hung beside a slow reader of a program with state, as no old plan could leave. `set` hung with one node of two dead.
`drain` and `switch` hung with all nodes dead, and a switch hung while most nodes did not prepare for it. A handler could say "not yet" with no reason, and each had to remember a timer of its own.
`submit` had the same fault in the client, which waited for the first plan for ever.

`replace` also hung if the nodes took over 250 ms to answer the leader. Its loop of polls went with [the fence](../fenced-ends.md).

## Fix

Every wait names a cause, every cause has [a deadline](../deadlines.md), and one place undoes and refuses. `status` names the cause. `submit` withdraws a run that does not start.

## Tests

[test_deadlines.py](../../tests/control/test_deadlines.py), and [the simulator's](../../crates/sim/tests/main/deadlines.rs), which makes each kind of request under faults that outlast the deadline.

## Cost

A request that would have succeeded late must be repeated.
