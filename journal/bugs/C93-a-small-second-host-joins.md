# C93: A small node of a second host that joins stops the stream

## Status

Open. `status` names the host and the cure, but the stream waits for the operator. Nothing is lost.

## Who found it

An independent test of the fix of [B45](B45-the-rule-of-two-hosts-is.md), which caused it. d8f0b98b goes on, with input on one host.

## How it showed, and its cause

Three nodes of host a, with 64 MiB each, ran a program whose delay needs 19 MB of input at once. A node of host b joined with 16 MiB.
Input stopped with all output confirmed, and `status` said only that nothing had been acknowledged.

The join ends the waiver of [the rule of two hosts](../two-hosts.md), so host b must hold a copy of all new input. `submit` and `drain` check for that room, but a join does not.
While host b lacks room for the backlog, a drain of a node of host a is refused too, unless it takes b out as well.

## Fix

Once input has stopped, `status` names the hosts that are too small, if a drain of them would be accepted. After that drain the stream goes on.

A waiver for a full host would bring B45 back. The untried fix is to keep a new host out of service until its nodes together have room.
It needs a new state of a node, since nodes join one at a time, and `status` must then say that input lies on one host.

## Tests

- [test_a_small_node_of_a_second_host_does_not_stop_the_stream](../../checks/finds/remainders/test_remainders_hosts.py) is marked.
- [test_status_names_a_host_that_is_too_small_and_its_cure_works](../../tests/storage/test_hosts.py)
