# B24: a standby that is silent for seconds cannot supply what only it has heard

## Status

Open for a standby that is paused, or cut off from both the controller and the active gateway. No fix is possible for that. Fixed for one that is cut off only from the controller.

Take two runs in which the active gateway misses a heap while its standby is silent. In the first, the standby's machine has died. Output must go on, so the heap becomes zeros after some time T.
In the second, the standby is paused for longer than T, with the heap in its socket. No other process has the heap, and until T each of them sees just what it saw in the first run. So it becomes zeros here too.
By the time the standby wakes, those zeros are acknowledged, and beams may have been made of them, so they cannot be replaced. The zeros are flagged.

Only T can be chosen. To wait until the buffer fills would let a dead standby stop output for that long, which at a low rate is hours, and would keep acknowledged copies from being made of all the antennas meanwhile.

## How it showed

The standby was paused, with three heaps in its socket that the active gateway had missed. They were stored as zeros, and flagged as such.

## Cause

The active gateway waits 10 s for samples that a silent gateway has announced, and 2 s for those that it may have heard since (`gateway/pool/`). Notices travelled only through the controller.

## Fix

They also take a [link between the gateways](C27-pooling-needs-a-controller.md). A gateway is silent only if it is so both ways.

## Tests

In `tests/regressions/clients/test_gateway_pooling.py`: `test_a_standby_that_is_cut_off_from_the_controller_...`, and `test_a_standby_that_is_paused_for_long_...`, which is marked as open.

## Cost

That of C27.

## What was tried and failed

Nothing.

## Attacks

Broken and mended. A controller that came back from a pause passed on a standby's notice as old as the pause, if the active gateway happened to ask first. A standby with no link
was then taken for silent, and what only it had heard became zeros. For 5 s after an outage, old notices and hang-ups now count against nobody. So a standby that has really died is awaited that much longer.
`test_an_outage_of_the_controller_is_not_held_against_...` lost 160 stretches before. `a_gateway_has_time_to_get_back_...` is in `gateway/pool/`.
