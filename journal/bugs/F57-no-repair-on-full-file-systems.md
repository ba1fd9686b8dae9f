# F57: Copies are not restored on replaced disks if the file systems fill before `--disk`

## Status

Open. No fix was tried.

## Who found it

An independent test of the core at 95b1462e. d8f0b98b has it too.

## How it showed, and its cause

Two hosts had two nodes each, on file systems of 90 MiB with `--disk 400MiB`. Nobody read, and a source filled them. One host then came back with empty file systems of the same size.
After 50 s, `status` still counted 396 to 628 single copies, in 4 runs of 4. With `--disk 80MiB` all were restored.

The cause is not confirmed. Probably the source's unacknowledged blocks take the new room first, since the limit of ingress goes by `--disk`.
In one run whose source had finished, the repair did not end either. A full node of the other host was marked down as soon as the two empty ones had joined.

## Tests

[test_storage_repair_on_full_file_systems.py](../../checks/finds/storage/test_storage_repair_on_full_file_systems.py)
