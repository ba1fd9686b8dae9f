# C108: A full disk under the trigger stopped the stream

## Who found it

An independent test of the fixes at 64b46101. No release had it.

## How it showed, and its cause

A failed dump held input until the nodes were full. The fix of [B80](B80-a-kill-on-full-disks.md) then waited for a checkpoint, which the same disk refused.
The checkpoint also lacked the count of lost dumps, so a restarted trigger could exit with 0, and whether the disks had been full. `--checkpoints` was not tried until it was needed.

## Fix

The last resort is `/dev/shm`, which outlasts a kill. If that fails too, the trigger warns and goes on.
The checkpoint has both facts, and is also saved when a dump is lost. A folder that cannot be written is refused at the start.

## Tests

[test_trigger_faults.py](../../tests/clients/test_trigger_faults.py)

## Cost

While no disk takes the checkpoint, a reboot can lose the bursts under way, which is B80.
