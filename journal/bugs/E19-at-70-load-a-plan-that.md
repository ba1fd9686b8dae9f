# E19: At 70% load, a plan that the links cannot carry takes over, and stays

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of earlier leads, at d8f0b98b.

## How it showed, and its cause

### At 70% load, a plan that the links cannot carry takes over, and stays (U50)

- **Breaks** P4 and P141. It takes one unforced switch, and no fault. known-issues.md calls it a limit.
- Output stalls for 2.8 to 5.1 s. 4 of 4. In the run whose delays were read, it was 9 s late after 12 s, and still falling behind. At 10% and 50% load the plan is withdrawn.
- bccd3e95 called the switch off in 2 of 3 runs, with a stall of 0.42 s. In the third it stalled for 5.7 s.
- **Cause, by reading:** `judge_lag` in controller/plans/rehearsal.rs takes any lag as harmless if `is_crowded_out`. `sample_shadows` counts no wait for a link while a shadow is crowded out. Nothing calls a switch off after its commit.
- **Fix:** compare the plan's bytes with the measured links. Go back to the old plan if its bridge is needed again and again.
- **Test:** `test_audit_rehearsal.py::test_a_busy_cluster_does_not_take_a_plan_that_fills_its_links`.

## Tests

- [test_a_busy_cluster_does_not_take_a_plan_that_fills_its_links](../../checks/finds/audit/test_audit_rehearsal.py)
