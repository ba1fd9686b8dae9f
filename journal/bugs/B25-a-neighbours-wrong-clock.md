# B25: a silent slice followed a neighbour whose only digitiser had a wrong clock

## Status

Open if the slice has not heard its digitisers since that clock went wrong, and is still silent when one of these happens:

- The neighbour needs room: its buffer is a quarter full while the cluster is full, or three quarters full for any reason, such as nodes that hang.
- No gateway of the neighbour has heard its digitiser for a minute.

It then loses as many seconds as the clock is ahead. Fixed otherwise, however long the silence, and whatever is restarted. It takes an array of two or three slices.

No fix is possible for a full cluster or a stopped digitiser. Take two runs in which the lone digitiser's timestamps begin 42 s after the origin, and the other slice hears nothing. In the first, that clock is right,
and the other digitisers are dead. Zeros must be written for them up to the jump, or the neighbour's buffer overflows, or its last samples never come out.
In the second the clock is wrong, and the others start just afterwards. Until then every process has received the same packets at the same times, so the same zeros are written, and acknowledged input is never replaced.
A gateway's monotonic clock says nothing of a first heap. Only a trusted time of day would differ, and clocks need not agree here (P45).

Nodes that hang are no such proof. But a gateway cannot tell when they will be back, or whether they will then have room, and its last quarter is the slack that saves a right clock's samples. So that case is a choice.

This argument was first made for any silence of over a minute. A second review refuted that: while the digitiser sends and there is room, output can trail by the jump for good, which costs only time.

## How it showed

One slice had one digitiser, 42 s ahead. The seven of the other were silent for three seconds, and their gateway wrote zeros up to the wrong clock. All that they sent next was late.

## Cause

With fewer than three other slices, a gateway that hears nothing follows the furthest. And late heaps did not count as hearing, so once misled it followed for the rest of the run.

## Fix

`gateway/following.rs` and `gateway/vouching.rs`. While it hears its own digitisers, it measures how far each such neighbour is ahead. In a silence it follows that neighbour, less this error. Several digitisers count for that even if their heaps are late.

A gateway with one digitiser also says in its notice how far it *vouches* for that: its position, less its jumps. The others follow no further, so output goes on at the true pace.
A gateway that starts takes all before its start for a jump, so nothing need be remembered. It accepts jumps as far as the view says that all input is acknowledged, since the other slices have got there anyway.

Only the active gateway ever vouches for all, in the two cases under Status. At a high rate the first can take only seconds. The minute begins anew when a gateway becomes active, and while any other hears the digitiser.

## Tests

In `tests/regressions/clients/test_gateways.py`, these failed before: `test_a_slice_that_falls_silent_...`, `test_a_slice_that_starts_late_...`, `test_a_slice_that_has_followed_...`,
`test_a_slice_that_starts_over_a_minute_late_...` and `..._whose_gateway_was_restarted`. So did the case of the last in which the controller is restarted too, and `..._that_a_standby_no_longer_hears`.
`..._whose_gateway_is_short_of_room` is marked as open. `test_a_slice_that_has_followed_...` now misleads its slice in that way, since no restart does.

`a_lone_digitisers_jump_...` and the two tests after it are in `crates/formats/tests/main/spead.rs`. What it said of the minute and of the buffer is now tested in `gateway/vouching.rs`.
That a hang which fills under three quarters of the buffer misleads nobody is shown only there, and not on real processes.

## Cost

In an array of two or three slices, a gateway probes the controller four times a second for each neighbour that has one digitiser.
If that digitiser rightly jumps while all the others are dead, as after an outage of its own or of its gateway, output trails by the jump until they are back. Such jumps add up.
Each jump or restart also leaves it behind by the time that the view takes to show input as acknowledged. If that digitiser stops as well, the samples by which output trails come out a minute later.

## What was tried and failed

To pass the doubt on in notices, which the controller keeps only for 90 s, and a new leader not at all.

## Attacks

By reading only. The probes of a neighbour leave empty notices, four at most in an array of three pairs. A reply has room for 16, so they crowd out none that matters.
The tests' helper got a parameter, whose default is the old three seconds.

The lasting doubt was attacked too.

- Broken and mended. Each outage or restart of the lone digitiser's gateway leaves the silent slice further behind. Once that was over `--longest-gap`, it refused its own digitisers when they came back, and went on refusing them.
  That gap is now measured from the lone digitiser too. `test_a_slice_that_trails_by_more_than_the_longest_gap_...` failed before, with every heap a misfit.
- By reading, and mended since: a standby that had gone deaf vouched for all after a minute, and a gateway that was restarted after its digitiser had stopped never did.
- `a_lone_digitisers_jump_...` demands a longer doubt than before, and the same end to it. `test_a_slice_that_has_followed_...` still requires that the slice was misled, and has the same limits.
