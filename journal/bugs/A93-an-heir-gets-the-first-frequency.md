# A93: A guest that takes over at its own start gets the first program's frequency

## Who found it

An independent test of the fix of [A62](A62-after-replace-packed-samples-are-unpacked.md), at fef8b1a9.

## How it showed, and its cause

A run of 1,400 MHz was replaced by a scan of 800 MHz. A guest with no `frequency` was added, and the scan was removed at that guest's start. The guest's labels and dumps then said 1,400 MHz.

`client/src/stated.rs` takes any guest that is the main program at its own start for a replacement.

## Fix

A replacement is now known by the names of its taps, which stored runs have too. Any other guest inherits from the last main program that joined before it.

Two more cases were reproduced and fixed:

- A guest's frequency fell back to the first program's once the run forgot the scan that it came from. That scan is now remembered while the guest runs.
- A guest that happened to start just before a handover became the main program, even a best-effort one. An added guest is now an heir only if the old outputs end exactly where they would for it.
  Among several, a replacement comes first, and then the oldest. A lone guest within the old output's last step still takes over, since that removal is the same record as a deliberate handover.

## Tests

[test_inherited_frequency.py](../../tests/guests/test_inherited_frequency.py)

## Cost

A run can remember one more guest that has left for each that runs.
