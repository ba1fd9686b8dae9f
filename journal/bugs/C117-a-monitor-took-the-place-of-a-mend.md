# C117: A monitor became the main program in place of a mend

## Who found it

An independent test of the core at 69461e10.

## How it showed, and its cause

A scan with a step of 16 failed beside a best-effort monitor, and was mended where `status` said. The monitor was slow and had state, but was never evicted, and the stream stopped on full disks.
If the monitor was older than the scan and the mend failed too, the kept input was freed with no output.

A mend starts at the failed firing's first token, but the scan ends at its last. An heir had to start just where the old outputs end, so the oldest guest took over.

## Fix

The graph records which guests joined after a fault. The first of them that starts by the failed output's end, or by that of the scan before, takes over. No stored form or message has changed.

Positions alone would not do. A monitor often starts with its scan, and if that fails in its first firing, the mend starts there too.

A compacted log hides the order of faults and guests, and has the past takeovers instead. Before cluster version 30 it has neither, so the oldest guest can take over again once the run has forgotten others.
[C118](C118-a-monitor-added-before-the-mend.md) is what remains at any version.

## Tests

`test_a_monitor_stays_best_effort_beside_a_mend` and `test_an_older_best_effort_monitor_frees_nothing_when_a_mend_fails_too` in [test_heirs.py](../../tests/guests/test_heirs.py), and `a_mend_comes_before_the_guests_that_ran_beside_the_failed_scan` in [amendments.rs](../../crates/stages/tests/main/amendments.rs)

## Cost

A best-effort guest that is added at the fault, before the mend, now also comes before an older ordinary guest.
