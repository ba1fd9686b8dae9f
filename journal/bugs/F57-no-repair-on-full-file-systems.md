# F57: Copies are not restored on replaced disks if the file systems fill before `--disk`

## Status

Open where other files take the room. A `--disk` that is larger than the whole file system now counts as that size, which mends the case that was first seen.

## Who found it

An independent test of the core at 95b1462e. d8f0b98b has it too.

## How it showed, and its cause

Two hosts had two nodes each, on file systems of 90 MiB with `--disk 400MiB`. Nobody read, and a source filled them. One host then came back with empty file systems of the same size.
After 50 s, `status` still counted 396 to 628 single copies, in 4 runs of 4. With `--disk 80MiB` all were restored.

The cause is not confirmed. Probably the source's unacknowledged blocks take the new room first, since the limit of ingress goes by `--disk`.
In one run whose source had finished, the repair did not end either. A full node of the other host was marked down as soon as the two empty ones had joined.

## What was not chosen

A node could count only on what is free as it starts. But one that restarts while other files have filled its disk for a moment would then stay small, and could have [its host drained](../small-hosts.md).
Nor would that see files that come later, or several nodes that count on the same room.

## Tests

[test_replaced_full_disks.py](../../tests/storage/test_replaced_full_disks.py) has the mended case. The open one is in [test_storage_repair_on_full_file_systems.py](../../checks/finds/storage/test_storage_repair_on_full_file_systems.py)
