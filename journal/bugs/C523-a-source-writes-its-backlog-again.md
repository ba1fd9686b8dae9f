# C523: After a power cut with one node missing, a source writes its whole backlog again

Open.

## Who found it

An independent test of the limits at 572a65b0.

## How it shows

Every process is killed, and one node of four does not come back. Behind 4,000 frames, on disks whose reads take 1 ms, a source took 11.2 to 11.7 s to open in four runs. It took 0.1 s with all nodes, and 0.7 s with a tenth of the backlog. Nothing is lost, but a live source sends nothing meanwhile, and `status` names no cause.

## The cause

A restarted node no longer knows that its blocks are replicated, so the scan finds an early block with one copy. The source then adopts every frame from that one on, even those with two copies, and fetches four at a time.

## What was tried

No fix was tried. A frame that the view has as acknowledged could count as final, with its second copy left to repair.

## Tests

`test_a_source_opens_without_writing_its_backlog_again` in [test_storage_restart_behind_a_backlog.py](../../checks/finds/storage/test_storage_restart_behind_a_backlog.py).
