# E1: adding a guest that was slow to check stalled its host

## Status

Fixed. A controller that has just been elected still checks the run's programs before it answers anybody, so a run whose programs are slow to check is without a leader for that much longer.

## How it showed

Found by the review of a789985, in its part on security.

A guest of 30 written stages, each with a computed table, stopped the host's output for 1.2 s on quiet cores, and for up to 42 s on busy ones.

## Cause

Every node and client checked the guest on its event loop when it was proposed, and again when it was committed. So did the leader at the commit, and for a status that was asked for just then.

## Fix

- Nodes and clients check programs on a thread beside the loop (`uplink/checking.rs`). The view goes on while a proposed guest is checked, and a node is not ready until it has the graph.
- The graph that was made for the proposal is kept for the commit (`revisions.rs`), by the leader too.
- A view that has committed a program which a process has yet to check is held back there, with the replies behind it. That is how a process starts, and it answers its peers meanwhile.
- The commit of a guest waits for sources and consumers that are still checking it, for 20 s at most.

## Tests

`test_adding_a_guest_that_is_slow_to_check_does_not_stall_the_host` in `tests/security/test_hostile_stages.py`, which failed before with a stall of 14 s.
The simulator can now give each check its own time (`Scenario::check_time`). Two tests in `sim/tests/main/amendments.rs` use that, one without faults and one with.

## Cost

A client's beat has one more field. A process starts a thread for each check, and takes a millisecond or a quarter longer to get its first view.
A reader or source that claims to be checking can delay an `add` by 20 s for each attempt.

## What was tried and failed

Nothing. A file's constants are still computed once for each stage that uses it, within the limits of [D5](D5-cost-of-checking.md).

## Attacks

The test on a cluster was seen to fail on a build from before the fix, with a stall of 2.6 s. The rest was only read, and held:
- A process whose view is held back goes on beating and hearing the leader, so nobody gives up on the other. It is sent each update once, and a reply that is dropped with its connection is asked for again.
- A new leader's lease is kept by the store's own thread, so a long check does not depose it.
