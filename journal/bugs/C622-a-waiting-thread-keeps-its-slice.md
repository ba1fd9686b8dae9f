# C622: After `supply` had raised, a thread that waited in `samples` kept its slice

## Who found it

An independent test of the clients at 8602a251.

## How it showed

The process caught the error and lived on. Output stopped, although another supplier was idle.

## The cause

That thread's source still reported, so it was not silent. With no offer it was not late either.

## The fix

`supply` ends all its sources as it ends. It also no longer waits for a thread that has lost its slice.

## Tests

`test_a_supplier_that_is_ended_gives_up_a_slice_whose_thread_waits` in [test_suppliers.py](../../tests/ingest/test_suppliers.py)

## Cost

None.
