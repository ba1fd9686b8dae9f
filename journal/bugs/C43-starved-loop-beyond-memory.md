# C43: on starved cores, a node under a feedback loop goes to one and a half times its memory

## Status

Open. No answer was wrong, and nothing was lost. It is like [C24](C24-unread-answers-of-members.md). Leave half as much again as `--memory` free on a machine whose cores are shared.

## How it showed

In [the outside check](../promise-check.md#after-the-last-fixes), at a load of 200 to 370 on 32 cores. In `storm`, nodes of 256 MiB reached 381 and 390 MiB (seeds 13257929 and 13257935).
In `rolling` one reached 258 MiB as a drain began (seed 7196233). All three had the loop, 32 lanes and a lead of 5 s, and switches that took up to tens of seconds.
The memory rose in steps, over a minute or so.

Seed 13257929 also reached 318 MiB on 9b04589, so the pins of C25 did not bring it. No run of `tight` showed it.

## Cause

Not traced.

## Fix

None.

## Tests

`test_privileged_a_starved_loop_under_faults_stays_within_memory` in `tests/regressions/outside/test_starved_loop.py` is marked as open. It is seed 13257935 on two cores, which reached 337 MiB in its one run by hand.

## Cost

None.

## What was tried and failed

Nothing. It was found after the last fixes.
