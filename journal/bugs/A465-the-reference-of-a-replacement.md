# A465: `reference --losses` gave other bits for a replacement

## Who found it

An independent check of the promises under load at 572a65b0.

## How it showed

The command succeeded, and its file differed from the recording in thousands of tokens. With `--guest` it was refused.

## The cause

It found no output `scan.out`, and so withheld nothing. Nor were the lost tokens counted from the replacement's start.

## The fix

A recording whose output the program lacks is refused. The history says which inputs a guest reads and from where, so `--losses` goes with `--guest`.

## Tests

[test_losses_beside_guests.py](../../tests/storage/test_losses_beside_guests.py)

## Cost

A guest that has no tables, or reads another stream than an input, cannot be replayed with its losses. It is refused.
