# A701: A scan that was queued with `--carry` ignores the gains that are then set for a mend

## Who found it

An independent test of the fixes in 02c8285a, on real processes.

## How it showed, and its cause

`--carry gains` names the table of the scan that is to come before. It is recorded as a fixed link, which does not move when a mend comes between. 572a65b0 moved every link, so [the new design](../forebears.md) bred this.

## Fix

It is open, and none was tried. In `admit`, record `Intent::Follows` if the table that is named is the forebear anyway. A table of another name must follow by that name.

## Tests

[test_guests_tables.py](../../checks/finds/guests/test_guests_tables.py)
