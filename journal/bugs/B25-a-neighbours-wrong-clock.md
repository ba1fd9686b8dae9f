# B25: a silent slice followed a neighbour whose only digitiser had a wrong clock

## Status

Open if the slice has not heard its digitisers since that clock went wrong, and is still silent when one of these happens:

- The neighbour's buffer is a quarter full, because the cluster has no room for all that it is ahead by.
- The neighbour's digitiser has stopped for a minute. It is enough that a standby of the neighbour no longer hears it.
- The neighbour's gateway is restarted, and the controller no longer has its notice: after 90 s, or under a new leader. This one looks fixable, by keeping the doubt in the view. That was not tried, for want of time.

It then loses as many seconds as the clock is ahead. Fixed otherwise, however long the silence. It takes an array of two or three slices.

No fix is possible for the first two, but for the case of the standby. Take two runs in which the lone digitiser's timestamps begin 42 s after the origin, and the other slice hears nothing. In the first, that clock is right,
and the other digitisers are dead. Zeros must be written for them up to the jump, or the neighbour's buffer overflows, or its last samples never come out.
In the second the clock is wrong, and the others start just afterwards. Until then every process has received the same packets at the same times, so the same zeros are written, and acknowledged input is never replaced.
A gateway's monotonic clock says nothing of a first heap. Only a trusted time of day would differ, and clocks need not agree here (P45).

This argument was first made for any silence of over a minute. A second review refuted that: while the digitiser sends and there is room, output can trail by the jump for good, which costs only time.

## How it showed

One slice had one digitiser, 42 s ahead. The seven of the other were silent for three seconds, and their gateway wrote zeros up to the wrong clock. All that they sent next was late.

## Cause

With fewer than three other slices, a gateway that hears nothing follows the furthest. And late heaps did not count as hearing, so once misled it followed for the rest of the run.

## Fix

`gateway/following.rs`. While it hears its own digitisers, it measures how far each such neighbour is ahead. In a silence it follows that neighbour, less this error. Several digitisers count for that even if their heaps are late.

A gateway with one digitiser also says in its notice how far it *vouches* for that: its position, less its jumps. The others follow no further, except as far as their own digitisers have borne a jump out.
So output goes on at the true pace. The neighbour vouches for all as soon as its own samples pile up, which at a high rate can take only seconds, or a minute after its digitiser has stopped.

A gateway that starts, as a successor or a standby, takes on that doubt from the notices of its slice. One that follows takes a jump as borne out as far as its own slice had already got.

## Tests

In `tests/regressions/clients/test_gateways.py`, these failed before: `test_a_slice_that_falls_silent_...`, `test_a_slice_that_starts_late_...`, `test_a_slice_that_has_followed_...`,
`test_a_slice_that_starts_over_a_minute_late_...` and `..._whose_gateway_was_restarted`. The case of the last in which the controller is restarted too is marked as open.
`test_a_silent_slice_whose_gateway_is_restarted_...` fails without the last rule above. `a_lone_digitisers_jump_...` is in `crates/formats/tests/main/spead.rs`.

`test_a_slice_that_has_followed_...` now restarts the controller as well, since a restart of the gateway alone no longer misleads the slice.

## Cost

In an array of two or three slices, a gateway probes the controller four times a second for each neighbour that has one digitiser.
If that digitiser rightly jumps while all the others are dead, as after an outage of its own or of its gateway, output trails by the jump until they are back. Such jumps add up.
If that digitiser stops as well, and its gateway is restarted within the minute, the last of its samples are stored, but come out only once some digitiser is back.

## What was tried and failed

Nothing.

## Attacks

By reading only. The probes of a neighbour leave empty notices, four at most in an array of three pairs. A reply has room for 16, so they crowd out none that matters.
The tests' helper got a parameter, whose default is the old three seconds.

The lasting doubt was attacked too.

- Broken and mended. Each outage or restart of the lone digitiser's gateway leaves the silent slice further behind. Once that was over `--longest-gap`, it refused its own digitisers when they came back, and went on refusing them.
  That gap is now measured from the lone digitiser too. `test_a_slice_that_trails_by_more_than_the_longest_gap_...` failed before, with every heap a misfit.
- By reading, and left: the deaf standby under Status, and the restart after the digitiser has stopped under Cost. To end that wait by the clock would let a standby that never heard anything vouch for a wrong jump.
- `a_lone_digitisers_jump_...` demands a longer doubt than before, and the same end to it. `test_a_slice_that_has_followed_...` still requires that the slice was misled, and has the same limits.
