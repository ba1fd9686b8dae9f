# C112: Once kept input had filled the disks, the mend of a scan with state was refused

## Status

Open for a mend with more state than the failed scan. No fix was tried for that: the room for its snapshots is really taken, by input that only the mend can free.

## Who found it

An independent test of the core at 69461e10.

## How it showed, and its cause

On two nodes of 64 MiB, a scan with 6.4 MB of state failed, and its kept input filled the disks. A guest with the same state at that position was refused for want of room for its snapshots.

The check added its state to that of the failed scan, although no snapshot has both.

## Fix

The check leaves out the stages that have ended by the guest's start. A mend with more state than the failed scan can still be refused, and then needs more nodes.

## Tests

`test_a_scan_with_state_is_mended_although_its_kept_input_has_filled_the_disks` in [test_kept_input.py](../../tests/guests/test_kept_input.py). The marked test is `test_a_mend_with_more_state_is_taken_although_the_kept_input_has_filled_the_disks` in [test_heirs.py](../../tests/guests/test_heirs.py).

## Cost

None is known.
