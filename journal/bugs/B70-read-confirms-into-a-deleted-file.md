# B70: `read` went on confirming tokens after its file was deleted

## Who found it

An independent test of d8f0b98b gave the lead.

## How it showed, and its cause

A file was deleted while `read` wrote it. The reader kept its descriptor, confirmed every later token, and succeeded. Those tokens were lost.

## Fix

Before each confirmation, the reader checks that every file still has a name. If one has none, it stops, and the cluster keeps the unconfirmed tokens. A file may still be renamed.

## Tests

[test_kept_data.py](../../tests/formats/test_kept_data.py)

## Cost

One `fstat` for each file at each sync. Speed was not measured.
