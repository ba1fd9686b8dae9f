# A97: The trigger gives false or misplaced candidates

## Status

Open.

## Who found it

The checks of the burst search that followed the fix of [B61](B61-bursts-are-missed-after-a-restart.md).

## How it showed, and its cause

In pure noise, the top 16 of 256 channels were zero four times, and the trigger printed one candidate. With 2, 4, 8, 32, 64 or 128 such channels it printed none. The cause has not been traced.

## Fix

B61's fix took false or misplaced candidates among fresh injections from 25 to 7. No test shows a misplaced one. See [the design](../candidates.md).

## Tests

- [test_remainders_bursts.py](../../checks/finds/remainders/test_remainders_bursts.py)
