# C501: A full archive disk killed the scheduler, which then could not start

## Who found it

An independent test of a night of observing at 572a65b0.

## How it showed

A disk that filled during a UVH5 file gave a traceback and SIGSEGV, and left its draft. A new scheduler exited with 1.

## The cause

HDF5 does not survive a failed write. The start wrote `scans.json` with no retry.

## Fix

HDF5 writes through a file object that never fails, and the first error is raised outside it. That also covers errors which HDF5 would ignore. A child process was rejected, since it can outlive a killed scheduler. A file is not begun without room, a failed draft is deleted, unchanged records are not written, and a start that cannot save an edit goes on without it until it can.

## Tests

`test_a_write_that_fails_in_the_middle_of_a_uvh5_file_only_delays_it` in [test_accepted_scans.py](../../tests/night/test_accepted_scans.py).

## Cost

None.
