# A498: An earlier night's gains scrambled tonight's visibilities

## Who found it

An independent test of a night of observing at 572a65b0.

## How it showed

With a stale `gains/0.npy` in a new archive, the UVH5 file had random phases.

## The cause

A version was saved only if no file had its name, and every file in the folder was believed.

## Fix

A new archive is refused if `gains` holds something. `progress.json` lists the versions that were saved, and no other file is used. Each scheduler writes the version in force again if its file differs. The folder of an archive of 572a65b0 is believed once.

## Tests

`test_gains_that_are_not_of_the_run_are_refused_or_left_unused` in [test_accepted_scans.py](../../tests/night/test_accepted_scans.py).

## Cost

A field in `progress.json`.
