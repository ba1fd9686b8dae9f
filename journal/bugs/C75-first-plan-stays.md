# C75: An old plan stayed while a reader of state was blocked or away, and `drain` got no answer

## Who found it

A run of the whole suite at 1d295ddb. An independent test of earlier leads traced it at d8f0b98b.

## How it showed, and its cause

A plan with unsaved state left only once a connected reader had passed the cut. So it stayed if the only reader was blocked or away, or had ended before it could report. A drain waited for that plan.

## Fix

A subscription that is confirmed beyond the cut now counts too. Failing that, the plan leaves once input has passed the cut, and neither a reader nor the state has advanced through it for 20 s.
A reader that still advances towards the cut keeps the plan until it gets there, as before.

## Tests

[test_old_plans.py](../../tests/switches/test_old_plans.py), [test_trailing_reader.py](../../tests/storage/test_trailing_reader.py), and a unit test in `plans/retirement.rs`

## Cost

A reader that comes back after those 20 s may wait for a replay from the last snapshot. That was not timed.
