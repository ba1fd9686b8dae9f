# B80: On full disks, a kill of the trigger during a sweep loses the burst

## Status

Fixed by [the stage `bursts`](../one-stage-finds-bursts.md). The window is the runtime's state, and each token repeats the events of the window before. So the trigger has nothing to save, and the checkpoint is gone. The fixes below came before that, and left it so:

> Open for a trigger that restarts where it cannot see the checkpoint, as on another machine with no shared folder, or if [no disk took it](C108-the-triggers-full-disk-stopped-the-stream.md).

## Who found it

A review of the fix of [B61](B61-bursts-are-missed-after-a-restart.md).

## How it showed, and its cause

On two disks of 64 MiB, a burst of `snr` 13 was lost if the trigger was killed 24 spectra before its end, or 36 after. To let the stream go on, the trigger had confirmed scores whose hits were only in its memory.

## Fix

It saves [a checkpoint](../candidates.md#full-disks) before it confirms such scores.

## Tests

[test_trigger_faults.py](../../tests/clients/test_trigger_faults.py)

## Cost

On full disks, one synced file for each half of the room. A trigger that does not reach the end leaves its file. Speed was not measured.
