# C621: The fill of one slice ended the whole supplier

## Who found it

An independent test of the clients at 8602a251.

## How it showed

When samples came again after a fill, `supply` raised, and its sound slices went with it.

## The cause

It went on only after a slice had been taken, and not after one had been filled.

## The fix

It goes on after any failure that will pass, as for [C459](C459-a-refusal-ends-every-supplier.md).

## Tests

`test_a_filled_slice_is_sent_again_once_it_has_samples` in [test_suppliers.py](../../tests/ingest/test_suppliers.py)

## Cost

None.
