# C31: tasks with tiny values take a node beyond its memory

## Status

Open. It was the first half of G9. The second half, that attacks under several rights at once add up ([limits](../limits.md#what-is-left)), has not been staged.

## How it showed

A chain of 300 stages under `unfused`, with frames of one `f32`, worked off a backlog on nodes with `--memory 64MiB`. A node had 30 MiB when idle, and reached 94 MiB.
With frames of 1,024, so that each value fills a page, it stayed at 56 MiB.

## Cause

Not traced. Admitted tasks are [counted by the bytes of their values](../small-blocks.md#what-remains), and not by pages, which would explain it.

## Fix

None yet.

## Tests

`test_tasks_with_values_of_four_bytes_keep_a_node_within_its_memory` in `tests/regressions/flow/test_tiny_values.py`, which is marked as open.

## Cost

None.

## What was tried and failed

No fix was tried.
