# A119: If an output fails while two scans overlap, its mend takes over in place of the next scan

## Who found it

An independent test of the guests at 839ef718. It is a remainder of [A116](A116-the-mend-of-one-output-displaces-a-scan.md), and came with the fix of [C117](C117-a-monitor-took-the-place-of-a-mend.md). f363b706 does not have it.

## How it showed, and its cause

A scan had two outputs. The next was queued with `add --at 7680` and `remove --at 8192`. One output failed at 7800, and was mended. A dump at 10000 then had the mend's frequency, in 4 of 4 runs. With no mend, or with the fault at 2000, it had the next scan's.

`yields_to_mend` in `succession.rs` takes every guest that had started by the fault for a monitor.

## Fix

[The main program is a stated fact](../main-program.md). The `remove` writes the next scan's term. A mend cannot change a later term, and gets none while the failed program has other outputs.

## Tests

[test_mend_and_next_scan.py](../../tests/guests/test_mend_and_next_scan.py)
