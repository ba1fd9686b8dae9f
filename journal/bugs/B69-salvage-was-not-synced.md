# B69: The salvage file was synced only when it was closed

## Who found it

An independent reading of the gateway at d8f0b98b.

## How it showed, and its cause

A power cut could lose packets that had been counted as `salvaged`.

## Fix

A thread of its own syncs the file after each write, and only then are packets counted. The writer does not wait for it.

## Tests

[test_salvage_file.py](../../tests/gateway/test_salvage_file.py)

## Cost

The disk is synced for as long as packets are salvaged. Speed was not measured.
