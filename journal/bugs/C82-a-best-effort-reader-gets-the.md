# C82: A best-effort reader got the run's only program evicted

## Who found it

An independent test of live changes, at d8f0b98b.

## How it showed, and its cause

A replacement with state had only a best-effort reader, and was evicted under a fast source. No output was left, so the input was kept and ingress stopped.
`best_effort_stages` treated a replacement like any other guest.

## Fix

[The main program](../main-program.md) is never best-effort. So it has its share of the processors and is never evicted, even while another guest lives or is queued.

An independent test of this fix found a regression. If the old program ended exactly where its heir began, an older best-effort guest became the main program, and stopped the array. The heir now wins that tie.

An independent test at 4987c335 found that a monitor became the main program once the run forgot the scans around its start, since the succession was worked out from the remaining guests.
From cluster version 30 on, a compaction stores the past takeovers. [test_inherited_frequency.py](../../tests/guests/test_inherited_frequency.py) shows it.

## Tests

[test_last_program.py](../../tests/guests/test_last_program.py)

## Cost

The source waits for such a program, as it does for a submitted one.
