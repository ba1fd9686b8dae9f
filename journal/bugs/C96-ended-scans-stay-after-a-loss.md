# C96: After a loss in tight memory, ended scans never left the plan

## Who found it

An independent test of clients' records, at 4987c335.

## How it showed, and its cause

Two scans with large state were queued on three small nodes, and one node died. The old scans ended, but no `replace` or `switch` succeeded again.
Removed stages left the plan only while it had lost no node, and no plan without that node fitted until they had left.

## Fix

While no plan fits the nodes that are left, the plan without the removed stages is made for those nodes. Like any plan after a loss, it waits for the old one if both do not fit.

## Tests

[test_retirement_after_a_loss.py](../../tests/guests/test_retirement_after_a_loss.py)

## Cost

None is known.
