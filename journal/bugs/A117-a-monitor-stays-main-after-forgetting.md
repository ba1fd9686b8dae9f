# A117: A monitor stays the main program if the run forgets a scan between a fault and its mend

## Who found it

An independent test of the guests at ff6fba0d. It is a remainder of [C117](C117-a-monitor-took-the-place-of-a-mend.md).

## How it showed, and its cause

After twelve scans with a step of 16, the next failed within the last step of the one before, beside a best-effort monitor. It was mended where `status` said, but dumps kept the monitor's frequency, in 5 of 5 runs. After only one scan they had the mend's.

The floor stands at the old scan's end, which is beyond the fault. So `compacted` in `compacted.rs` stores the monitor's takeover as past, although a mend can still undo it.

## Fix

[The main program is a stated fact](../main-program.md). A monitor never gets a term, so there is nothing that a compaction could store too soon.

## Tests

[test_stated_main.py](../../tests/guests/test_stated_main.py)
