# C545: An update could leave a queued scan with no version of its table

## Who found it

[The model of the manual](../a-model-of-the-manual.md), in a run of 10,000 sequences.

## How it showed, and its cause

The fix of A541 bred it, so no release has it. While no running stage has a table, a queued scan's versions expire up to the one that it starts with. An earlier `set` for the scan before it overruled that one too. The scan then seemed to have left, and got no copy of the update. No plan was prepared any more.

## Fix

Whether an heir has left is judged by the tables as they were before the update.

## Tests

`an_update_reaches_a_queued_scan_whose_only_kept_version_it_overrules` in [tables.rs](../../crates/sim/tests/main/orders/tables.rs)

## Cost

None.
