# E20: `replace` by a program with slow frames stalls output for 1 s. It may be that program's own gap

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of switches, at d8f0b98b.

## How it showed, and its cause

### A `replace` whose frames take longer stalls output, and is not refused

- Switch stall. Breaks P139, P170 and P4. Plain use, with no `--force`.
- Two frames come each second. A frame of the new program takes one core 1 s, so the load is 67%. `replace` returns in 0.1 s.
  Old and new output together then have a gap of 0.98 to 1.16 s beyond their spacing. 3 of 3. With frames of 0.05 s it is 0.01 s. The new program's own gaps, with no switch, were not measured (K12).
- Cause, by reading: a replacement is not rehearsed. `Planner::shortfall` in controller/plans/refusals.rs checks only the rate. Nothing like `Flaw::AnswersLate` is applied to it.
- Fix, untried: forecast or time one frame of the new program. Split it among nodes, or refuse it.
- Test: `test_a_replacement_with_slower_frames`.

## Tests

- [test_a_replacement_with_slower_frames](../../checks/finds/switches/test_switches_stalls.py)
