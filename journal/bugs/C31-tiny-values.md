# C31: tasks with tiny values took a node beyond its memory

## Status

Fixed. It was the first half of G9. The second half, that attacks under several rights at once add up ([limits](../limits.md#what-is-left)), was not staged with it.

## How it showed

Who first found it is not recorded. The review of a789985 took it from [the entry on small blocks](../small-blocks.md).

A chain of 300 stages under `unfused`, with frames of one `f32`, worked off a backlog on nodes with `--memory 64MiB`. A node had 30 MiB when idle, and reached 94 MiB.
With frames of 1,024, so that each value fills a page, it stayed at 56 MiB.

## Cause

Each value lies in a page of its own, but an admitted task counted only its bytes. So all 300 pieces admitted as many tasks as they may, with a page or two each.

## Fix

A task counts what it needs and makes in whole pages, as results and blocks already did.

## Tests

`test_tasks_with_values_of_four_bytes_keep_a_node_within_its_memory` in `tests/memory/test_tiny_values.py`, which failed before.

## Cost

In little memory, fewer tiny tasks are admitted ahead. The effect on speed was not measured.

## What was tried and failed

Nothing.

## Attacks

The test was seen to fail on a build from before the fix, but narrowly: 82 MiB against a limit of 80. Nothing else was staged.
