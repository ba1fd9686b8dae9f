# B80: On full disks, a kill of the trigger during a sweep loses the burst

## Status

Open for a trigger that restarts where it cannot see the checkpoint, as on another machine with no shared folder, or if [no disk took it](C108-the-triggers-full-disk-stopped-the-stream.md).

## Who found it

A review of the fix of [B61](B61-bursts-are-missed-after-a-restart.md).

## How it showed, and its cause

On two disks of 64 MiB, a burst of `snr` 13 was lost if the trigger was killed 24 spectra before its end, or 36 after. To let the stream go on, the trigger had confirmed scores whose hits were only in its memory.

## Fix

It saves [a checkpoint](../candidates.md#full-disks) before it confirms such scores.

## Tests

[test_trigger_faults.py](../../tests/clients/test_trigger_faults.py), and for what is open [test_remainders_bursts.py](../../checks/finds/remainders/test_remainders_bursts.py)

## Cost

On full disks, one synced file for each half of the room. A trigger that does not reach the end leaves its file. Speed was not measured.
