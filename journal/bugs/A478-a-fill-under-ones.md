# A478: A fill put zeros under flags of 1, from Python or before the flags came

## Who found it

An independent test of the clients and connectors at 572a65b0.

## How it showed, and its cause

A user had fed ones ahead, and a source went away. `Cluster.fill` succeeded, and 32,768 zeros were flagged as real. Only the command called the check.
If the flags came after a `retune fill`, they were taken too: the command worked out which input had them, and recorded that nowhere.

## Fix

See [Which input has the flags](../pairs-of-flags.md).

## Tests

[test_fills_and_own_flags.py](../../tests/ingest/test_fills_and_own_flags.py)

## Cost

Protocol. A fill of samples that have flags waits for one report of the flags' source.
