# D12: a lasting flood of strangers keeps a slow caller out of HTTP

## Status

Open. It was G10. It needs no credentials, only a way to the HTTP port. Callers that have already shown a token on their connection are not dropped.

## How it showed

A caller with `control.token` shook hands, 300 strangers connected from another address, and the caller then sent its request. Its connection had been closed, in three tries of three.
With 50 strangers it was answered.

## Cause

When all 256 connections are taken, `accept` (`web/src/server.rs`) drops the oldest that has shown no token. A newcomer is such a one until its first request has come.

## Fix

None yet. Dropping from the address that has most strangers would help against a flood from few addresses.

## Tests

`test_a_lasting_flood_of_strangers_does_not_keep_a_slow_caller_out` in `tests/regressions/access/test_http_callers.py`, which is marked as open.

## Cost

None.

## What was tried and failed

No fix was tried.
