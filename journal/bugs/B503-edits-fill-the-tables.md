# B503: After many edits, accepted scans were not observed

## Who found it

An independent test of a night of observing at 572a65b0.

## How it showed

Ten edits of 32 scans filled the room for versions. An urgent scan was then accepted, and got no tables.

## The cause

A version could not be withdrawn.

## Fix

The controller has a request that drops versions beyond the horizon. The scheduler withdraws those of cancelled scans, and after a refusal the furthest of its own. Setting fewer ahead was rejected, since each edit would still leak some, and a large table's two versions can fill a node.

## Tests

`test_an_edit_takes_back_the_tables_of_the_scans_that_it_cancels` in [test_accepted_scans.py](../../tests/night/test_accepted_scans.py).

## Cost

Protocol.
