# B25: a silent slice followed a neighbour whose only digitiser had a wrong clock

## Status

Open if the slice has not heard its digitisers since that clock went wrong, and stays silent for over a minute, or until the neighbour's buffer is a quarter full, or the neighbour's gateway is restarted.
It then loses as many seconds as the clock is ahead. Fixed otherwise. It takes an array of two or three slices.

No fix is possible for a long silence. Take two runs in which the lone digitiser's timestamps jump by 42 s, and the other slice hears nothing. In the first, that clock is right: the digitiser was away for 42 s,
or began before its gateway, and the other digitisers are dead. Zeros must be written for them up to the jump after some time T, or output stays behind for good, and the neighbour's buffer may overflow.
In the second the clock is wrong, and the others start just after T. Until then every process has received the same packets at the same times, so the same zeros are written, and acknowledged input is never replaced.
Only a trusted time of day would differ, and clocks need not agree here. T is a minute, as for a lone digitiser within a slice ([B15](B15-wrong-clock.md)).

## How it showed

One slice had one digitiser, 42 s ahead. The seven of the other were silent for three seconds, and their gateway wrote zeros up to the wrong clock. All that they sent next was late.

## Cause

With fewer than three other slices, a gateway that hears nothing follows the furthest. And late heaps did not count as hearing, so once misled it followed for the rest of the run.

## Fix

`gateway/following.rs`. While it hears its own digitisers, it measures how far each such neighbour is ahead. In a silence it follows that neighbour, less this error. Several digitisers count for that even if their heaps are late.

A gateway with one digitiser also says in its notice how far it *vouches* for that: its position, less the jumps of the last minute. The others follow no further, except as far as their own digitisers have borne a jump out.
So output goes on at the true pace. The neighbour vouches for all as soon as its own samples pile up, which at a high rate can take only seconds.

## Tests

In `tests/regressions/clients/test_gateways.py`, these failed before: `test_a_slice_that_falls_silent_...`, `test_a_slice_that_starts_late_...` and `test_a_slice_that_has_followed_...`.
`test_a_slice_that_starts_over_a_minute_late_...` is marked as open. `a_lone_digitisers_jump_...` is in `crates/formats/tests/main/spead.rs`.

## Cost

In an array of two or three slices, a gateway probes the controller four times a second for each neighbour that has one digitiser.
If that digitiser rightly jumps while all the others are dead, output trails by the jump for up to a minute.

## What was tried and failed

Nothing.

## Attacks

By reading only. The probes of a neighbour leave empty notices, four at most in an array of three pairs. A reply has room for 16, so they crowd out none that matters.
The tests' helper got a parameter, whose default is the old three seconds.
