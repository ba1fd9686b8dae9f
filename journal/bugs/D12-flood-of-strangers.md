# D12: a lasting flood of strangers kept a slow caller out of HTTP

## Status

Fixed. It was G10.

## How it showed

Found by the review of a789985, in its part on the test suite.

A caller with `control.token` shook hands, 300 strangers connected from another address, and the caller then sent its request. Its connection had been closed, in three tries of three.

## Cause

When all 256 connections were taken, the oldest that had shown no token was dropped. A newcomer is such a one until its first request has come. The ports of nodes and controllers did the same with handshakes.

## Fix

All ports now drop the oldest stranger of the address that has most (`stranger_to_drop` in the crate `net`). An IPv6 /64 counts as one address.
A flood from the caller's own address, or from as many addresses as there are places, cannot be told from the caller before it has shown anything. That needs a firewall.

## Tests

`test_a_lasting_flood_of_strangers_does_not_keep_a_slow_caller_out` in `tests/security/test_http_callers.py`, and a unit test in `net/src/listener.rs`.

## Cost

None.

## What was tried and failed

Nothing.

## Attacks

Only read, and nothing found.
