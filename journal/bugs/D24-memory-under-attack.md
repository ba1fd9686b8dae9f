# D24: attacks still take a small node up to a fifth beyond its memory

## Status

Fixed. No run showed memory that kept growing.

## How it showed

Found by [the check of the rights](../rights-check.md).

In [the check of the rights](../rights-check.md), nodes of 128 MiB with full caches peaked at 118 MiB with no attacker. They reached 130 MiB under `watch`, 139 to 143 MiB under each other right, and 153 MiB under all four at once.
The worst shapes were unread answers on many connections, slivers of old blocks, and tasks that are asked for and cancelled.

## Cause

A node shares out its memory by what it can count. In one run of the test below, with the attempt that is described at the end, each node's memory was logged every few milliseconds while it was above 116 MiB. Two things were not counted in full:

- **Gaps in the pool of buffers.** The pool gives memory back in chunks of 2 MiB, and one small buffer keeps a whole chunk. Buffers of 50 to 75 MiB typically kept 66 to 86 MiB resident, and the gaps reached 44 MiB.
  So to drop a cached block often frees nothing.
- **All that is outside the pool:** code, stacks and the heap. It grew from 32 to 40 MiB on the nodes with few connections, and to 58 MiB on the one with the crowds, whose connections were counted as 14 to 17 MiB. The heap was not broken down.

This was a debug build. Larger nodes were not measured.

## Fix

The pool now releases the gaps, and what the rest of the process takes comes out of the caches and of new work. See [the decision](../true-memory.md).

## Tests

`test_nodes_keep_to_their_memory_under_all_rights_at_once` in [test_attacks.py](../../tests/large/test_attacks.py) runs only when named.
Without the fix it failed five times of five, at 133 to 140 MiB of 128. With it a node peaked at 119 MiB, and the honest reader's longest gap was 0.8 s.

## Cost

As for C57.

## What was tried and failed

While a node had clients, it measured its resident memory every 5 ms, and dropped idle buffers and cached blocks to stay a sixteenth below `--memory`, counting the gaps as used. Four runs of the test with it and four without, on a crowded machine:

| | peak, MiB | longest gap of the honest reader, s |
|---|--:|--:|
| without | 133 to 138 | 0.6 to 1.1 |
| with | 128 to 130 | 1.7 to 5.6 |

It still failed twice, and the honest reader waited longer in every run, so it was left out. The likely reason is that the cache drops its youngest blocks first, which a live reader needs, while the attackers ask for old ones.
