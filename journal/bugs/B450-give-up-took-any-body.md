# B450: `POST /api/give-up` acted on any body

## Who found it

An independent test of the operator's commands at 572a65b0.

## How it showed

A body of `{"dry_run": true}` got 200, and the input was given up.

## The cause

The handler checked only the query.

## The fix

It refuses a body, as the other orders without arguments do.

## Tests

[test_http.py](../../tests/operating/test_http.py).

## Cost

None.
