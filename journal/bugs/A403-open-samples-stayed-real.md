# A403: A lone gateway kept the open samples of a sender that it had just refused

## Who found it

A review of 572a65b0, whose manual stated it as a limit.

## How it showed, and its cause

With `--layout`, a sender's descriptors came after half a second, and contradicted it. Its samples were still in an open frame, and were stored as real. They were taken back only when another gateway's verdicts came.

## Fix

The listener takes them back after the packet that brings the refusal, under the same lock. Frames that have been sent on cannot be, and until the descriptors come such a sender is the twin of a sound one.

## Tests

[test_standing.py](../../tests/gateway/test_standing.py)

## Cost

None.
