# C521: The leader gave a supplier more slices than it could report, which ended it

## Who found it

An independent test of retune at its limits, at 572a65b0.

## How it showed

Three suppliers had 44 slices each, and one died. Both others raised, since a report could list only 64. It was also enough that all but one of 72 suppliers were unheard for 3 s.

## The cause

A rescue had no bound on the slices of one supplier, its report had, and any refusal of a report ended the supplier.

## The fix

A report may list more slices than a view can hold. The leader finds them by a hash table, so a long report costs no more than its length and one pass over the sources.
To pass over a supplier that has 64 would have stopped a stream that the others could carry.

A full list of suppliers no longer ends one that is running either. It keeps its slices, and reports again.

## Tests

`test_the_last_supplier_takes_more_slices_than_it_could_name` in [test_suppliers.py](../../tests/ingest/test_suppliers.py)

## Cost

Protocol. The last supplier that is heard opens every slice, each with links to all nodes, until lateness moves them on.
