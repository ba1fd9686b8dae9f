# C93: A small node of a second host that joins stops the stream

## Who found it

An independent test of the fix of [B45](B45-the-rule-of-two-hosts-is.md), which caused it. d8f0b98b goes on, with input on one host.

## How it showed, and its cause

Three nodes of host a, with 64 MiB each, ran a program whose delay needs 19 MB of input at once. A node of host b joined with 16 MiB.
Input stopped with all output confirmed, and `status` said only that nothing had been acknowledged.

The join ends the waiver of [the rule of two hosts](../two-hosts.md), so host b must hold a copy of all new input. `submit` and `drain` check for that room, but a join did not.

## Fix

A waiver for a full host would bring B45 back. So the host is kept out of service instead. From cluster version 30, a node joins as drained if it would end the waiver
and leave too little room for the input that is needed at once. Such nodes come into service by themselves once they have that room together, or the run ends.
Until then `status` names them, and says that all input lies on one host.
At first a node that might hold blocks was never kept out, so one of a lost host that returned alone still stopped the stream. [One rule](../small-hosts.md) now drains it too.

If a host in service is too small only for a backlog, input still waits for it. `status` names it, and the drain that cures that.

## Tests

`test_a_small_node_of_a_second_host_does_not_stop_the_stream` and `test_status_names_a_host_that_is_too_small_and_its_cure_works`, in [test_hosts.py](../../tests/storage/test_hosts.py), and [test_small_host_losses.py](../../tests/storage/test_small_host_losses.py).

## Cost

All input lies on one host meanwhile.
