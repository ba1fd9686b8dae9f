# B504: The scheduler said too soon that it was ready, so scans lost their starts

## Who found it

An independent test of a night of observing at 572a65b0.

## How it showed

Samples that came at once cost the first scan 3 s. A scan at the time that a refusal named lost a second, or was refused again.

## The cause

It logged before it had set a table. It accepted scans up to the last position at which one table could be set, with no time to make or set two.

## Fix

It logs once the tables are set. A new scan's first tables are made before it is judged, it needs the cluster's allowance twice, and its acceptance wakes the thread that sets them. A refusal adds 3 s and the time that judging took.

## Tests

`test_the_gateways_can_start_only_once_the_tables_are_set` in [test_accepted_scans.py](../../tests/night/test_accepted_scans.py).

## Cost

A new scan must lie 2 s further ahead.
