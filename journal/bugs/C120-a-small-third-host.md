# C120: With a small third host, the loss of one other host stops the stream

## Who found it

An independent test of the core at 95b1462e. d8f0b98b goes on, probably since it waives the rule of two hosts ([B45](B45-the-rule-of-two-hosts-is.md)).

## How it showed, and its cause

Hosts a and b, with nodes of 64 MiB, ran the delay of [C93](C93-a-small-second-host-joins.md). A node of 16 MiB joined on host c, and served. When b's only node was killed, input stopped in 4 runs of 4.
With no third host, or a large one, it went on.

Once b is lost, c must hold a copy of all input. A node was kept out only as it joined, and only while a single host served.

`submit` refuses that cluster, but allows only for the loss of one node. It accepted the same with two nodes on b, whose loss then stopped input in 4 runs of 4.

## Fix

[The small host is drained](../small-hosts.md) once the second is down, and serves again when that is back.

## Tests

`test_a_small_third_host_serves_only_while_the_second_does` in [test_small_host_losses.py](../../tests/storage/test_small_host_losses.py)

## Cost

All input lies on one host meanwhile, as it would with no third host.
