# F56: An 8-bit reader cannot go back to d8f0b98b while its file ends in zeros

## Status

Closed without a fix, since the case is gone. A reader of d8f0b98b cannot reach a cluster at version 31, so there is no going back to promise. c374c22e still has the bug. Nothing is lost, since the newer release goes on with the file.

## Who found it

An independent test of the clients at 69461e10.

## How it showed, and its cause

If the levels are not yet fixed, the old reader says `b0.fil.levels: failed to fill whole buffer`. It expects floats for every spectrum, but `.levels` now ends at the last with signal.

## Fix

None. To lengthen `.levels` with a hole was rejected: for dead beams it would grow for ever, which [C89](C89-a-slice-cannot-be-dumped-while.md)'s fix ended.

## Tests

A test showed the short file, without running the old release. It went with the promise.
