# E26: Until an upgrade is finished, a switch onto slow links that were unused stalls output

## Status

Closed without a fix, since the case is gone. A controller now raises an older store to version 31 before it does anything else, and always has links probed.
c374c22e still has the bug at version 29. The test that remains is the former control.

## Who found it

An independent test of the operator's tools at 95b1462e.

## How it showed, and its cause

Every process was of the new release, at cluster version 29. The links between eight nodes carried 1 MB/s, those of the clients were quick, and a frame came every 5 s.
A plain switch from `dealt` to `fetched` was made, and stalled output for 2.7 to 2.8 s in three runs of three. That breaks P4 and P143. Every output was exact.
At version 30 it is refused with no stall. d8f0b98b stalls as long.

`controller/plans/switch.rs` has links probed only from version 30. Until then the timings of the input stand in, and those say nothing of the links between nodes.

## Tests

[test_switches_slow_links.py](../../checks/finds/switches/test_switches_slow_links.py)
