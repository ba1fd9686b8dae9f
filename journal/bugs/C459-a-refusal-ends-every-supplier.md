# C459: While input was missing, one dead supplier ended all the others

## Who found it

Three independent tests at 572a65b0: of the input path, of the connectors, and of the record of clients' requests.

## How it showed

Input waited for `give-up`, and a supplier died. Its slice went to each of the others in turn. Each was refused, raised, and dropped the slices that it was sending well.

## The cause

A list in the supplier named the errors that pass, and lost input had been added without it. Any other error, and in Python any exception of one slice, ended all slices.

## The fix

Each refusal says whether it will pass, in a match with no default. No failure of one slice ends a supplier that has others. See [one supplier's trouble](../one-suppliers-trouble.md).

## Tests

`test_a_slice_that_no_supplier_can_get_ends_none_that_has_others` in [test_suppliers.py](../../tests/ingest/test_suppliers.py). The three first cases were run again.

## Cost

In Python, an exception of `samples` is logged and not raised while the supplier has another slice.
