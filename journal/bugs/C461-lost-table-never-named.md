# C461: A lost table was never named

## Who found it

An independent test of the input path at 572a65b0.

## How it showed

Every disk was replaced. After `give-up` a program with a table gave no output, and `status` said that the nodes were working off the input.

## The cause

Surveys did not look for tables.

## The fix

They do. `status` names the table and its origin, and `set` with the same contents stores it again under its hash. It cannot be given up.

## Tests

`test_a_lost_table_is_named_and_the_same_contents_bring_it_back` in [test_giving_up.py](../../tests/storage/test_giving_up.py).

## Cost

None.
