# B86: A best-effort reader of a failed scan had its kept input freed

## Who found it

An independent test of the core at 69461e10.

## How it showed, and its cause

A scan had a holding reader and a best-effort one. It failed within the last step of the program before it. Its acknowledged input was then freed with no output, at once if another scan was queued.

The floor passed the fault on its way to the old program's next turn, so the scan retired. That dropped its holding subscription and left the best-effort one, so it passed for a best-effort guest, for which nothing is kept.

## Fix

A failed output keeps its holding subscriptions while it has a best-effort one, or input is kept for it. And a replacement never counts as best-effort.

## Tests

`test_a_viewer_of_a_failed_scan_frees_nothing` in [test_kept_input.py](../../tests/guests/test_kept_input.py)

## Cost

`status` lists those subscriptions for longer.
