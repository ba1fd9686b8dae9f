# B87: A monitor passed for the heir of a scan that failed at its start

## Who found it

An independent test of the core at 69461e10.

## How it showed, and its cause

A replacement failed within the last step of the old program, while an ordinary guest ran beside both. The floor followed that guest, and the scan's acknowledged input was freed with no output.

If an older program reads on beyond a fault, the failed one was taken for a side guest, and any held guest for the older one's successor. The tests of [B77](B77-a-late-heir-frees-a-failed-firing.md) missed this, since their old program has a step of one.

## Fix

That rule no longer applies to a failed replacement. A scan that was begun by `add` and `remove` still looks like a side guest if it fails before the old program ends, while another held guest runs on.

The same test found that a monitor freed the kept input if a mend failed too, since it had joined before the mend. A mend now counts as having joined when the program did that it mends.

## Tests

`test_mends_that_fail_beside_a_monitor_free_nothing` and `test_a_monitor_is_no_heir_of_a_scan_that_fails_within_the_last_step_of_the_old_one` in [test_kept_input.py](../../tests/guests/test_kept_input.py)

## Cost

None is known.
