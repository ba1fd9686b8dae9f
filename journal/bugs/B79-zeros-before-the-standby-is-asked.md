# B79: A paused or starved gateway wrote zeros before it had asked its standby

## Status

Fixed.

## Who found it

[An independent check of the promises](../promise-check.md#zeros-although-a-standby-had-the-samples) saw such zeros on starved cores, and blamed a slow standby. A later test showed this cause on real processes.

## How it showed, and its cause

It breaks P104, and takes one pause that brings no takeover. Five heaps that only the standby had heard became flagged zeros, although it would have answered at once. They were in its salvage file.

Holes fall due by the times at which packets arrived. So after a pause, or while the threads that read packets starve the task that serves the links, holes were due before any summary had listed them.

## Fix

While a slice has other gateways, a hole also waits until the links have been served for `--wait` less 50 ms since it was passed. A pause counts as 50 ms of that at most. Nothing waits for an answer, so P103 holds.

## Tests

`test_a_gateway_that_was_paused_asks_its_standby_before_it_writes_zeros` in [test_gateway_pooling.py](../../tests/gateway/test_gateway_pooling.py). The trial with busy loops was not run again.

## Cost

After a pause, frames with holes leave up to `--wait` later. Speed was not measured.
