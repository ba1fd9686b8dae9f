# B17: one old stop heap ended the run at the next pause

## Status

Fixed.

## How it showed

Found by the review of a789985, in its parts on the clients and on security.

With `--close`, one digitiser or a stranger sent a stop heap. Seconds later a break of 0.4 s closed the stream for good.

## Cause

Any stop was remembered for ever.

## Fix

`crates/gateway/src/stops.rs`. A stop counts only from a sender of samples, and is forgotten once samples go on for longer than `--wait`. Unless most senders have said stop, the silence must last 5 s.

## Tests

`test_an_old_stop_heap_...` in `tests/gateway/test_gateways.py`, `tests/gateway/test_stray_packets.py`, and `crates/gateway/tests/main/stops.rs`.

## Cost

A stream ends 5 s later if only some senders say stop, and not at all if the stop comes from a socket that sent no samples.

## What was tried and failed

Nothing.

## Attacks

Four broke it, and were mended. Each has a test in `crates/gateway/tests/main/stops.rs`.

- One digitiser of eight said stop and came back on another port, ten times. The old ports made a majority, and a later break of half a second ended the run. Senders whose stop the stream has outlived are now forgotten.
- One heap of an earlier stream gave its sender a say, so its stop ended a stream that had not begun. A heap from before the origin no longer counts.
  One for another slice still does: to leave those out kept a gateway on a shared multicast group from ending.
- That let every heap count that did not fit, so one from far ahead ended a stream that had not begun. An earlier stream lies there once the digitisers' counters have been reset.
  A heap from beyond the longest gap no longer counts, whatever its slice.
- That left the other side open. If the earlier stream was the shorter, it lies far behind. One late heap of it and its stop, during a break of 5 s, ended the run.
  A heap from further back than the longest gap no longer counts either.

By reading: an earlier stream that lies within the longest gap of ours, and after its origin, cannot be told from ours. Its stop counts.

The test of the fourth fails with that mend undone. The gateway's rebuilding dropped both the mend and the test, and porting the test brought that to light.
