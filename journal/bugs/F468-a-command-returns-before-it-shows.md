# F468: `fill` and `give-up` returned before the status showed what they did

## Who found it

An independent check of the promises under load at 572a65b0.

## How it showed

A script that read the status right after `retune give-up` or `retune fill` could see the state from before the command.

## The cause

The reply said only that the request was done. The client then read a view that could be older than the one that holds the change.

## The fix

Each reply names the view that holds the change, and the client reads that view.

## Tests

[test_giving_up.py](../../tests/storage/test_giving_up.py) reads the status straight after each `give-up`.

## Cost

None.
