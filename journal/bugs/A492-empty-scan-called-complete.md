# A492: A scan that lost its samples was called complete

## Who found it

An independent test of a night of observing at 572a65b0.

## How it showed

A scan of nothing but zeros, and one whose input had been given up, ended with status 0.

## The cause

The verdict looked only at where the array had pointed.

## Fix

Every scan records `real` and `levels`. Its last job judges those and the provenance of its files, and saves the verdict before it deletes anything. See [the design](../a-true-night.md#the-verdict).

## Tests

`test_a_scan_whose_samples_did_not_arrive_is_not_complete` in [test_verdicts.py](../../tests/night/test_verdicts.py). [The drawn nights](../../tests/night/test_drawn_nights.py) test the kind.

## Cost

More nights end with status 3. A UVH5 file waits for its scan's other files.
