# C120: With a small third host, the loss of one other host stops the stream

## Status

Open. No fix was tried.

## Who found it

An independent test of the core at 95b1462e. d8f0b98b goes on, probably since it waives the rule of two hosts ([B45](B45-the-rule-of-two-hosts-is.md)).

## How it showed, and its cause

Hosts a and b, with nodes of 64 MiB, ran the delay of [C93](C93-a-small-second-host-joins.md). A node of 16 MiB joined on host c, and served. When b's only node was killed, input stopped in 4 runs of 4.
With no third host, or a large one, it went on.

Once b is lost, c must hold a copy of all input. `would_stop_the_run` in [disks.rs](../../crates/protocol/src/controller/ingest/disks.rs) keeps a node out only while a single host serves.

`submit` refuses that cluster, but allows only for the loss of one node. It accepted the same with two nodes on b, whose loss then stopped input in 4 runs of 4.

## Tests

[test_storage_small_third_host.py](../../checks/finds/storage/test_storage_small_third_host.py)
