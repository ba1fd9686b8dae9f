# F488: No alert fired while a dead gateway's antennas were filled with zeros

## Who found it

An independent test of upgrades and the operator's commands at 572a65b0.

## How it showed, and its cause

`retune_antenna_arrived_ratio` came only from gateways that were connected and active.

## Fix

It is 0 for the antennas of any source that zeros stand in for, so RetuneSamplesMissing fires.

## Tests

[test_monitoring.py](../../tests/operating/test_monitoring.py)

## Cost

None.
