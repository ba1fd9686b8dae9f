# C77: Nodes with the default `--disk` on one file system, and a late source, stop the stream for good

## Who found it

An independent test of storage, at d8f0b98b.

## How it showed, and its cause

Nodes shared a file system that was smaller than their allowances together. One source ran ahead and filled it, and a late one could never store its first block. The room for the oldest input was only a sum, counted against `--disk`.

## Fix

Each node has its file system set aside its share of the input that the program needs at once, and one more frame. Only that input may use the room, once the file system is full.
As with [snapshots](C54-no-room-for-a-snapshot.md), the room is set aside only while four times as much stays free, and a file system that copies on write promises nothing.

## Tests

[test_full_file_system.py](../../tests/storage/test_full_file_system.py)

## Cost

That disk is taken from the start of each run.
