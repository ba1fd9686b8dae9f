# C107: A controller that was killed while it created its store never started again

## Who found it

An independent test of the control store, at 9fe87465. d8f0b98b had it too.

## How it showed, and its cause

Every later start failed with "magic number mismatch". redb gives a new file its size first and its header last, and it did so under the final name.

## Fix

The file is created under another name, synced, and renamed. A lock keeps two controllers from doing so together.
A file that an earlier release left unfinished looks like a damaged store, and is still refused.

## Tests

[test_store_at_a_start.py](../../tests/control/test_store_at_a_start.py)

## Cost

A few more syncs at the first start. Speed was not measured.
