# F38: After an upgrade, some filterbanks could not be continued. A node that was refused said nothing, and spoiled its folder

## Who found it

An independent test of the operator's tools, at d8f0b98b.

## How it showed, and its cause

A node of the new release started in a cluster of bccd3e95. It neither joined nor ended, and logged the refusal only at the level `debug`.
Its writer began a journal of format 2 at once, so the old release then refused the folder.

The changelog's step could not continue a set of filterbanks, since `--source-name` gave all beams one name. And in about 3 starts in a million, the last bit of `tstart` differed.

## Fix

A node writes nothing to a store of format 1 before its first view. It logs why a handshake with a controller fails.
If it has never joined, and no controller shares a version with it, it ends with an error that names both versions.

`--source-name 'beam{beam}'` gives each beam its old name, and `tstart` may differ in its last bit.

## Tests

[test_stored_data.py](../../tests/upgrades/test_stored_data.py), [test_kept_data.py](../../tests/formats/test_kept_data.py)

## Cost

A new node that starts while all controllers still run bccd3e95 must be started again. Speed was not measured.
