# A7: a best-effort reader got output made with the wrong version of a table

## Status

Fixed.

## How it showed

Found by the review of a789985, in its parts on the control plane and on computed values and their handover.

The nodes were behind, the floor passed a best-effort reader that had not heard of it, and a version expired. The reader got whole frames made with a later version.

## Cause

A task that had all its input was kept although the floor had passed it. It then started with the new list of versions, whose first was taken to cover all before it.
A running task that found its kernel gone became ready again, and did the same.

## Fix

No task starts unless, for each of its stages, the first listed version of each table begins no later than its first firing (`TableIndex::reaches_back_to`).
A ready task that fails this check is defined again under the present floor. One that passes it is kept, as before, and so is one that is running.

## Tests

The simulator now compares, for every firing of every task that starts, the version that it is given with the committed history.
`no_task_runs_without_its_versions_when_the_floor_overtakes_a_best_effort_reader` in `crates/sim/tests/main/names.rs` failed on 7 of 16 seeds without the fix.
On real processes: `tests/tables/test_expired_tables.py`.

## Cost

A look at each stage of a task with tables when it is chosen to start. It was not timed.

## What was tried and failed

Nothing.

## Attacks

16 fresh seeds of its scenario, and 96 that mix table updates, best-effort readers, guests and drawn faults. It held.
