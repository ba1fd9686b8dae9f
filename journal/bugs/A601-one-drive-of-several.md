# A601: Two nodes that each lose one of several drives let a successor overwrite tokens that have been read

Open.

## Who found it

An independent test of the mend of A261, before its release. A second found it as A640.

## How it shows

The successor does not wait, and tokens that have been read get a second value, with no warning in `status`.

## The cause

Only a node with no memo at all counts as emptied. Any other looks rebooted, as in [A401](A401-old-disks-are-written-over.md).

## What was tried

[Unproven ends](../unproven-ends.md) tells readers afterwards. [The bound](../the-bound.md) is the cure. It is written and partly tested, but not in force.

## Tests

[test_storage_successor_overwrites.py](../../checks/finds/storage/test_storage_successor_overwrites.py)
