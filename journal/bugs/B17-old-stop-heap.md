# B17: one old stop heap ended the run at the next pause

## Status

Fixed.

## How it showed

With `--close`, one digitiser or a stranger sent a stop heap. Seconds later a break of 0.4 s closed the stream for good.

## Cause

Any stop was remembered for ever.

## Fix

`spead/stops.rs`. A stop counts only from a sender of samples, and is forgotten once samples go on for longer than `--wait`. Unless most senders have said stop, the silence must last 5 s.

## Tests

`test_an_old_stop_heap_...` in `tests/regressions/clients/test_gateways.py`, `tests/regressions/access/test_stray_packets.py`, and two tests in `crates/formats/tests/main/spead.rs`.

## Cost

A stream ends 5 s later if only some senders say stop, and not at all if the stop comes from a socket that sent no samples.

## What was tried and failed

Nothing.
