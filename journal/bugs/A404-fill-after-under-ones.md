# A404: `fill_after` wrote zeros under ones that only the user had fed

## Who found it

A review of 572a65b0, whose manual stated it as a limit.

## How it showed, and its cause

It was left by [A123](A123-flags-that-were-fed-ahead.md). The filler checked only a pair that a gateway or a feed had recorded.

## Fix

See [Which input has the flags](../pairs-of-flags.md).

## Tests

[test_fills_and_own_flags.py](../../tests/ingest/test_fills_and_own_flags.py)

## Cost

An unattended stream waits for its source if the user has fed ones for it. The leader's log says so.
