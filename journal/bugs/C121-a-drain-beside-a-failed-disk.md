# C121: A drain is not undone if another disk has failed, or its file system is full

## Who found it

An independent test of the core at 95b1462e. d8f0b98b has it too.

## How it showed, and its cause

The disk of one of three nodes failed, and another node was drained before the first had been marked down. The stream stopped, since only one sound node served. With no drain it went on.
The drain was withdrawn after 209 s in one run. With its command killed, the stream still stood a minute later, in 4 runs of 4.

A drain that filled the other nodes' file systems was likewise withdrawn only after 120 s. With its command killed, it was still under way a minute later, in 4 runs of 4.

`blocked_drains` in [leaving.rs](../../crates/protocol/src/controller/membership/leaving.rs), the fix of [C78](C78-a-drain-with-too-little-room.md), only compared the stored bytes with `--disk`.

## Fix

A disk that its node reports as failed counts as filled. That includes one whose file system stays full. A disk that is only suspect does not count, since a slow sync would then undo a sound drain.

## Tests

[test_blocked_drain.py](../../tests/storage/test_blocked_drain.py), and `a_drain_is_undone_once_the_other_disks_have_long_been_full`.
