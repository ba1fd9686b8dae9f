# A701: A scan that was queued with `--carry` ignores the gains that are then set for a mend

## Who found it

An independent test of the fixes in 02c8285a, on real processes.

## How it showed, and its cause

`--carry gains` names the table of the scan that is to come before. It is recorded as a fixed link, which does not move when a mend comes between. 572a65b0 moved every link, so [the new design](../forebears.md) bred this.

## Fix

If the table that was named was in force before an order, and another of its name is afterwards, the link moves to that (`Forebears::instead_of`). This goes by the name of the old table, so it holds for `--carry MINE=THEIRS` too, which recording the intent `Follows` would have missed.
A link to any other table stays. The model of the manual has the same rule.

## Tests

[test_tables_at_takeover.py](../../tests/guests/test_tables_at_takeover.py)
