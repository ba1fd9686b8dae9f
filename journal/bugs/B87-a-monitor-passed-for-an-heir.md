# B87: A monitor passed for the heir of a scan that failed at its start

## Who found it

An independent test of the core at 69461e10.

## How it showed, and its cause

A replacement failed within the last step of the old program, while an ordinary guest ran beside both. The floor followed that guest, and the scan's acknowledged input was freed with no output.

If an older program reads on beyond a fault, the failed one was taken for a side guest, and any held guest for the older one's successor. The tests of [B77](B77-a-late-heir-frees-a-failed-firing.md) missed this, since their old program has a step of one.

## Fix

That rule no longer applies to a failed replacement. That first fix left out scans that are begun by `add` and `remove`, as a second independent test showed.
The rule now applies only to a guest that was never the main program. Its successor must be a replacement, be older than the failed guest, or take over at its own start.

The same test found that a monitor freed the kept input if a mend failed too, since it had joined before the mend. A mend now counts as having joined when the program did that it mends.
An older best-effort monitor still freed it, since it had become the main program. See [C117](C117-a-monitor-took-the-place-of-a-mend.md).

## Tests

`test_mends_that_fail_beside_a_monitor_free_nothing` and `test_a_monitor_is_no_heir_of_a_scan_that_fails_within_the_last_step_of_the_old_one` in [test_kept_input.py](../../tests/guests/test_kept_input.py), and `test_a_monitor_is_no_heir_of_a_scan_that_was_begun_by_add_and_remove` in [test_heirs.py](../../tests/guests/test_heirs.py)

## Cost

If a side guest fails, and the main program is later removed in favour of a younger guest that ran beside both, the input is kept until the operator discards the failed output. Nothing shows which of the two was meant to take over.
