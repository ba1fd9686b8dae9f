# C77: Nodes with the default `--disk` on one file system, and a late source, stop the stream for good

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of storage, at d8f0b98b.

## How it showed, and its cause

### A full file system and a late source stop the stream for good

- **Kind.** Hang.
- **Promises.** P7, P37, P38, P77.
- **It takes** plain use. Eight nodes share one file system, and have the default `--disk`. One of two sources starts late. The program has no state, and a reader is connected.
- **What happens.** The early source fills the file system. The late one cannot store its first block, so no output comes and nothing is ever freed. `status` names the full disks.
  This is not C54, which needs state. That bug's page names this case as not staged.
- **Repeats.** 3 of 3.
- **Cause.** Each node takes half of the free space as its allowance, so these add up to four times the file system.
  `move_limit` (`controller/progress/watermarks.rs`) and `DiskReserve::admits` (`node/storage/disk_reserve.rs`) count only against the allowance. `Store::keep_headroom` has pages set aside for snapshots, but not for the front.
- **Elsewhere.** Other files that fill the nodes' file systems should do the same. That was not tried.
- **Suggested fix, untried.** Allocate the front's room as that of snapshots is. Have each node report the room that its file system really has.
- **Test.** `test_storage_full_file_system.py`.

## Tests

- [test_a_late_source_finds_room_on_nodes_with_the_default_allowance](../../checks/finds/storage/test_storage_full_file_system.py)
