# A401: After two disks come back old, a successor overwrites tokens that have been read

Open.

## Who found it

An independent test of the input path at 572a65b0.

## How it shows

Two disks are restored from a backup while the source is gone. Its successor begins before tokens that a reader has had, and sends other samples.

## The cause

That looks like a power cut, after which any source may go on from what it finds.

## What was tried

[Unproven ends](../unproven-ends.md) tells readers afterwards. [The bound](../the-bound.md) is the cure. It is written and partly tested, but not in force.

## Tests

[test_storage_successor_overwrites.py](../../checks/finds/storage/test_storage_successor_overwrites.py)
