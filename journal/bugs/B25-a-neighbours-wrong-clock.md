# B25: a silent slice followed a neighbour whose only digitiser had a wrong clock

## Status

Fixed, for a program that states its true `sample_rate`. A minority's clock makes nobody late.

## How it showed

Found by an attack on the fix of [B15](B15-wrong-clock.md).

One slice had one digitiser, 42 s ahead. The seven of the other were silent for three seconds, and their gateway wrote zeros up to the wrong clock. All that they sent next was late.

## Cause

With fewer than three other slices, a gateway that hears nothing follows the furthest. And late heaps did not count as hearing, so once misled it followed for the rest of the run.

## Fix

The gateway was [rebuilt](../gateway-that-does-not-guess.md).
The array has one clock, which runs at `sample_rate`, and only a majority of all antennas moves it. If only a minority has ever been heard, it may be right or wrong. Its packets then wait until the clock reaches them, and what overflows the buffer meanwhile is salvaged.

## Tests

The tests whose names begin with `b25_` in `crates/gateway/tests/main/staged.rs` stage it against the state machine.
`test_a_slice_does_not_follow_a_wrong_clock_whose_gateway_is_short_of_room` in `tests/gateway/test_gateways.py` runs real processes.

## Cost

Until a majority has been heard, output trails by as much as the first timestamps lay beyond the origin.

## Earlier attempts

The rest of this file describes the first gateway, as it was in bccd3e95. That code has gone, and so have many of its tests.

### What was left open

Open if the cluster cannot hold the jump, and no fix is possible for that. All of these must be so, in an array of two or three slices:

- The slice has not heard its digitisers since that clock went wrong.
- The readers are within five seconds and a window of it, or wait for a rare token beyond it, and the neighbour's samples still find no room.
- The neighbour's buffer is a quarter full at the cluster's limit, or three quarters while nodes have no room for its blocks.

The slice then loses as many seconds as the clock is ahead. Fixed otherwise, however long the silence, and whatever hangs, fails, stops or is restarted.
One exception is a clock that skips again and again by up to 16 heaps. That looks just like a lossy network, so all but the longest skip are followed.

Take two runs in which the lone digitiser's timestamps begin J seconds after the origin, where J is more than the cluster and that gateway's buffer hold together. The other slice hears nothing.
In the first, that clock is right, and the other digitisers are dead. Nothing can be freed beyond the silent slice, so it must write zeros faster than time passes, or the buffer overflows.
In the second the clock is wrong, and the others start just after those zeros. Until then every process has received the same packets at the same times, so the same zeros are written, and acknowledged input is never replaced.
So one of the two runs loses samples. A gateway's monotonic clock says nothing of a first heap. Only a trusted time of day would differ, and clocks need not agree here (P45).

What can be chosen is how much of the buffer to use first, and how much of the jump to follow. The rest of the buffer is the slack in which the cluster works off the jump's zeros, which may be many times what it holds.
To follow only a part would shorten the loss by about what the cluster holds, and leave the right clock's gateway with no slack for good.

This argument was first made for any silence of over a minute, and then for a digitiser that has stopped. It is false for both: output can go on at the pace of time, and no right clock trails that.
Nor does it hold while nodes hang, a reader is away, or the silent slice's gateway is down. More zeros would free no room then, so the choice can wait.

For a reader that is away, the wait has a price too, and both sides are open. If the clock is right, and the reader comes for one short burst, the zeros must be there before it, or the buffer overflows.
If the clock is wrong, and the digitisers start just before that burst, those zeros cost samples. The two runs look the same until then. The five seconds only choose between them.

### The partial fix

`gateway/following.rs` and `gateway/vouching.rs`. While it hears its own digitisers, it measures how far each such neighbour is ahead. In a silence it follows that neighbour, less this error. Several digitisers count for that even if their heaps are late.

A gateway with one digitiser also says in its notice how far it *vouches* for that: its position, less its jumps. The others follow no further, so output goes on at the true pace.
A gateway that starts takes all before its start for a jump, so nothing need be remembered. It accepts jumps as far as the view says that all input is acknowledged, since the other slices have got there anyway.

Only the active gateway ever vouches for more. It vouches for all in the case under Status, which at a high rate can take only seconds. `gateway/room.rs` tells a lack of room from nodes that hang or fail,
and the controller says how far the slowest reader asks. One program may leave an output alone while it waits for a token of a rarer one, so a connected reader also counts as asking for that token, if the cluster has room to get there.

The longest skip of up to 16 heaps is doubted too. To add them up would make output trail ever further on a lossy network.

A minute after its digitiser has stopped, it goes on at a pace that cannot be too high: the samples that a gateway has heard, over the time since its opening. Notices carry the highest such pace, so a successor that never hears the digitiser knows it too.
The minute begins anew when a gateway becomes active, and while any other hears the digitiser.

### Its tests

In `tests/gateway/test_gateways.py`, these failed before: `test_a_slice_that_falls_silent_...`, `test_a_slice_that_starts_late_...`, `test_a_slice_that_has_followed_...`,
`test_a_slice_that_starts_over_a_minute_late_...` and `..._whose_gateway_was_restarted`. So did the case of the last in which the controller is restarted too, and `..._that_a_standby_no_longer_hears`.
`..._whose_buffer_fills_while_nodes_hang` was the open case, and failed under its mark. It and `..._whose_digitiser_has_stopped` fail with the code from before.
`..._whose_gateway_is_short_of_room` is marked as open, and now has disks that cannot hold the jump. `test_a_slice_that_has_followed_...` misleads its slice in that way too, since nothing else does, and has the same limits.

`a_lone_digitisers_jump_...` and the two tests after it are in `crates/formats/tests/main/spead.rs`. What it said of the minute and of the buffer is now tested in `gateway/vouching.rs`.
A reader that is far behind, and nodes that refuse blocks short of the limit, are shown only there and in `gateway/room.rs`, and not on real processes.

These failed before too: `..._whose_buffer_fills_while_disks_fail`, `..._a_clock_that_goes_wrong_by_a_few_heaps`, `test_a_right_jump_is_followed_while_a_reader_waits_for_a_rare_output` and `test_the_last_samples_of_a_lone_digitiser_...`.
In the third, the lone gateway had lost 621 heaps after a minute. It lost none and 32 in two runs with the mend, since its buffer is small.
`..._while_a_reader_has_just_stopped` and `test_a_right_jump_is_followed_before_the_next_burst_...` are marked as open.

### Its cost

In an array of two or three slices, a gateway probes the controller four times a second for each neighbour that has one digitiser.
If that digitiser rightly jumps while all the others are dead, as after an outage of its own or of its gateway, output trails by the jump until they are back. Such jumps add up.
Each jump or restart also leaves it behind by the time that the view takes to show input as acknowledged.
If that digitiser stops as well, the samples by which output trails come out after a minute, at the stream's pace, or more slowly if the gateway had long been idle.
If its only gateway is then down for over 90 s, or is restarted while the leader changes, no pace is known. Those samples stay stored, and their output waits until some digitiser is heard again. A guess could cost samples.

While the others are dead, output also trails by up to 16 heaps once that digitiser has lost some. A connected reader that has stopped counts as waiting if the next token of a rare output is beyond the silent slice.

A probe's reply and a notice each have one more field, and the protocol's version is raised.

### What was tried and failed

To pass the doubt on in notices, which the controller keeps only for 90 s, and a new leader not at all.

To follow a jump wherever the readers are, for the sake of those that come in bursts. Behind a reader that had stopped 12 s before, the silent slice followed a wrong clock and all its heaps were late, which they are not now.

The program's `sample_rate` was weighed as the pace, where none is known. It is optional, and nothing holds a sender to it. If it is too high, a wait that loses nothing becomes a loss.

### Attacks

By reading only. The probes of a neighbour leave empty notices, four at most in an array of three pairs. A reply has room for 16, so they crowd out none that matters.
The tests' helper got a parameter, whose default is the old three seconds.

The lasting doubt was attacked too.

- Broken and mended. Each outage or restart of the lone digitiser's gateway leaves the silent slice further behind. Once that was over `--longest-gap`, it refused its own digitisers when they came back, and went on refusing them.
  That gap is now measured from the lone digitiser too. `test_a_slice_that_trails_by_more_than_the_longest_gap_...` failed before, with every heap a misfit.
- By reading, and mended since: a standby that had gone deaf vouched for all after a minute, and a gateway that was restarted after its digitiser had stopped never did.
- `a_lone_digitisers_jump_...` demands a longer doubt than before, and the same end to it. `test_a_slice_that_has_followed_...` still requires that the slice was misled, and has the same limits.

A third review broke the two cases that were left, as is told under Status.

- The test of the minute in `gateway/vouching.rs` demanded that all doubt end then, and that of room demanded it of any crowded buffer. Both were the bug. They now demand the pace, and a lack of room.
- By reading, and mended since: an error of up to 16 heaps was taken for lost heaps, and followed.
- By reading, and left: a stream that is closed is followed to its end at once, which can cost only samples that were taken after it was closed.

A fourth review read the last mend, and upholds the argument under Status. Zeros that took no room would not help, since output would trail by the jump, and as many seconds of real samples would have to be held.
It found no overflow or endless wait in the usual cases, and some at the edges, which have since been staged:

- Mended. Any refusal counted as a lack of room, so a wrong clock was followed while disks failed.
- Mended. A reader that waited for a rare output counted as away, so a right jump was not followed, and the buffer overflowed.
- Mended, but for what is under Cost. After a restart with no pace known, the wait had no end while every digitiser was silent.
- Open, and told under Status: a reader that has just stopped, and one that comes in bursts by the clock.
- A silent slice's gateway that is down counts only after five seconds too. In one run it came back with its digitisers, followed nothing, and used every heap.

The other changed tests are as strict as they were. `..._whose_buffer_fills_while_nodes_hang` has no reader, which is itself enough to keep the doubt, so only the unit tests show that hung nodes are told from full ones.
It passed 36 runs of 36 on a crowded machine, 16 of them four at a time on one core. `test_a_slice_that_has_followed_...` passed 28 of 28, and `..._whose_digitiser_has_stopped` 2 of 2.

Later, by an independent tester:
A lone digitiser lost 25 short runs of heaps beside a silent slice: output trailed by about ten heaps more than before, that did not grow, and the other digitisers lost nothing when they came back.
A right jump that the cluster could not hold was followed as fast as before. On file systems that filled before `--disk` was used up, the run stood still both before and after the change.
The four new regression tests that are not marked as open passed seven runs of seven on a crowded core.
