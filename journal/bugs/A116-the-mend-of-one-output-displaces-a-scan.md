# A116: The mend of one output takes over in place of the next scan

## Who found it

An independent test of the guests at ff6fba0d. It came with the fix of [C117](C117-a-monitor-took-the-place-of-a-mend.md), and f363b706 does not have it.

## How it showed, and its cause

A scan had two outputs. The next was queued with `add --at 7680` and `remove --at 8192`. One output failed at 2000, and was mended. A dump at 10000 then had the old scan's frequency, in 4 of 4 runs. With no mend, or with both positions the same, it had the new one's.

`succession` in [succession.rs](../../crates/graph/src/succession.rs) put a mend before the older guests, even if it was a removal that ended the program, long after the fault.

## Fix

If a removal ended the program, the mend comes only before guests that had started by the fault, and so ran beside it.

## Tests

[test_mend_and_next_scan.py](../../tests/guests/test_mend_and_next_scan.py)
