# B24: a standby that is silent for long cannot supply what only it has heard

## Status

Fixed: the samples are no longer lost. The stream has flagged zeros for them, and the standby's salvage file has their bytes.

## How it showed

Found by the author of the fix of [B22](B22-gateways-pool-samples.md), who wrote it down as a limit of that fix.

The standby was paused, with three heaps in its socket that the active gateway had missed. They were stored as zeros, and flagged as such.

## Cause

The active gateway waited 10 s for samples that a silent gateway had announced, and 2 s for those that it might have heard since (`gateway/pool/`). Notices travelled only through the controller.

## Fix

The gateway was [rebuilt](../gateway-that-does-not-guess.md).
A silent standby may be dead, or may wake just after any deadline, so nobody waits for it. When it wakes, it salvages all that it holds of acknowledged positions, unless the active gateway has said that they were stored as real.

## Tests

The tests whose names begin with `b24_` in `crates/gateway/tests/main/staged.rs` stage it against the state machine.
`test_a_standby_that_is_paused_salvages_what_only_it_has_heard` in `tests/gateway/test_gateway_pooling.py` runs real processes.

## Cost

A standby that is silent for longer than `--wait` salvages what it used to supply, so those samples miss the live beams.

## Earlier attempts

The rest of this file describes the first gateway, as it was in bccd3e95. That code has gone, and so have many of its tests.

### What was left open

Open for a standby that is paused, or cut off from both the controller and the active gateway, for over a minute, or until the active gateway's buffer is three quarters full, or that of another slice while the cluster is full, or for 10 s if that gateway is told to stop. No fix is possible for that.
Fixed for a shorter silence, and for one that is cut off only from the controller. At a high rate the buffer is the limit: the default lasts about a second at 500 MB/s.

Take two runs in which the active gateway misses a heap while its standby is silent. In the first, the standby never comes back. Output must go on with nobody's help (P37), so the heap becomes zeros after some time T.
In the second, the standby comes back just after T, with the heap. No other process has the heap, and until T each of them sees just what it saw in the first run. So it becomes zeros here too.
By the time the standby wakes, those zeros are acknowledged, and beams may have been made of them, so they cannot be replaced. The zeros are flagged.

The same two runs cover the other limits. A buffer is finite, so in the first run the zeros must come before it overflows, or every antenna is lost. That holds for another slice's buffer too, if its room waits for this one.
A gateway that is told to stop must hand over the other antennas of that frame before it goes (P82), and a frame is stored whole.

The other side of that choice is open too. The slice that is crowded overflows if its last quarter is gone before a reader frees room, as when the reader comes in rare bursts.
To prevent that, the standby must be given up while the reader is away. If the standby then comes back before the reader does, its samples were lost for nothing.

Only T can be chosen. A second review found that the 2 s which it was put time before samples, and made it a minute. More ideas were weighed:

- The kernel of a paused process still answers, and that of a dead machine does not. But a process may hang for ever too, so T stays finite for both, and one that is cut off looks like the dead one.
- Later frames could be stored beyond the gap, and the buffer freed. But the disks are finite too, so that would only raise T, and those frames would not be acknowledged.
- To wait until the buffer fills would stop output for hours at a low rate, and for good if the digitisers stop. All that time the other antennas would be only in one gateway's memory.

### The partial fix

They also take a [link between the gateways](C27-pooling-needs-a-controller.md). A gateway is silent only if it is so both ways.

It is then awaited for a minute, for whatever it holds or may have heard, and that time does not count against it once it is back. If the buffer gets crowded meanwhile, the old limits hold for the rest
of that silence, so that the buffer drains and has slack again. A gateway that starts also respects another for that minute, and the controller keeps a notice for 90 s.

The cluster frees no room while output waits. So after half a second the gateway asks the controller after the other slices, those of other inputs too. One that is crowded for want of room ends the wait as its own buffer would, if the readers have caught up.
A connected reader also counts as having caught up while the next token of a rarer output is awaited beyond the gap. Only a node's refusal for want of room counts as such. [B25](B25-a-neighbours-wrong-clock.md) shares both rules.

### Its tests

In `tests/gateway/test_gateway_pooling.py`: `test_a_standby_that_is_cut_off_from_the_controller_...`, and `test_a_standby_that_is_paused_for_long_...`, which failed before.
So did `a_gateway_that_was_silent_for_most_of_a_minute_...` and `a_silent_gateway_is_given_up_in_the_end_...` in `gateway/pool/`. Three older tests there, and one in `controller/probes.rs`, had the old limits in them, and have the new ones.
`test_a_standby_that_is_paused_until_the_buffer_is_crowded_...` is marked as open. A standby that is cut off both ways for seconds was run only as a unit test.

`test_a_gateway_does_not_wait_for_its_standby_while_...` failed before too. It requires only that the wait ends, since the last quarter of a small buffer is too little slack on a crowded machine.
In one run of its case with a buffer of 4 MiB, the other slice lost no heap, where it had lost 1,796 in 36 s. `a_silent_gateway_is_given_up_once_...` is in `gateway/pool/`.

`..._behind_a_reader_that_waits_for_a_rare_output` failed before, and requires the same. In one run the other slice, with a buffer of 1 MiB, lost 16 heaps.
`test_a_standby_is_given_up_for_another_slice_before_the_next_burst_...` is marked as open. That slice lost 116 and 140 heaps in two runs, and none in a run with the standby awake.

### Its cost

That of C27. Also, in the minute after a gateway of a pair hangs or its machine dies, output waits at the first heap that the other misses, until that minute ends or the buffer is crowded.
So does the end of the stream, and so does the successor of a gateway that had no standby and whose machine died. A gateway that is killed on a live machine is seen to have exited, and is not awaited.

A notice has more fields. The protocol's version is raised for that, so the controller refuses a gateway of another build, which would not pool. While output waits, the gateway probes each other slice up to ten times a second.

A reader that is connected but has stopped, less than one rare token before the gap, looks like one that waits for that token. The standby can then be given up for another slice although that frees no room.

### What was tried and failed

To give the standby up for a crowded slice wherever the readers are. The test with bursts then passed. But that brings back the loss behind a reader that has stopped, which is told under Attacks, so it was not kept.

### Attacks

Broken and mended. A controller that came back from a pause passed on a standby's notice as old as the pause, if the active gateway happened to ask first. A standby with no link
was then taken for silent, and what only it had heard became zeros. For 5 s after an outage, old notices and hang-ups now count against nobody. So a standby that has really died is awaited that much longer.
`test_an_outage_of_the_controller_is_not_held_against_...` lost 160 stretches before. `a_gateway_has_time_to_get_back_...` is in `gateway/pool/`.

The minute was attacked too.

- Broken and mended. A gateway that was told to stop beside a hung one, with a missed heap in hand, stayed for the rest of the minute. It no longer listens then, so a restart lost up to a minute of every antenna for the sake of one heap.
  It now waits 10 s. `test_a_gateway_that_is_told_to_stop_does_not_wait_a_minute_...` failed before. `a_gateway_that_is_stopping_...` is in `gateway/pool/`.
- `a_gateway_has_time_to_get_back_...` had lost its cases of notices that are 2 s and 10 s old. They are back, with a buffer that has been crowded, where those limits still hold. The other three changed tests are as strict as they were.
- By reading: when a standby takes over does not depend on the minute, and a gateway that waits with samples in hand is not filled as absent.
- Found by reading, shown and mended: the wait ended by this gateway's buffer alone, so another slice whose buffer lasts less long overflowed once the cluster was full.
  That can still happen with no controller, or if the last quarter of that buffer is gone before the cluster has freed room. So still give all slices buffers for the same time.

With seven gateway tests at a time on three cores of an overloaded machine, three ran out of time, and `test_samples_that_are_to_be_pooled_outlast_...` lacked one heap of antennas 5 to 7. That is not a heap that it withholds.
With three at a time, all four passed.

A sender that is made to stand still for 0.5 s, before a heap and again before its antenna 5, gives just that loss. Either stall alone gives none. Those heaps trail by more than `--wait`, so the gateways are right.
No sender can rule such stalls out, so it now notes each heap that it sent 0.19 s or more after the first of its round. The tests that demand every sample allow flagged zeros for those heaps, and for no others.
`test_control_a_sender_that_stands_still_...` stages it.
The excuse was checked by a second reader. It covers only heaps that were timed as late, and what is stored must still be exact or flagged. It is wider than need be if the stall comes before half of a round is sent.
The check had come to take its length from the flags, and fixes it again. The control now requires that its stall is noted.

Giving up for another slice was attacked too, by reading. It lost a standby's samples for nothing in three ways, which are mended.

- The other slice was crowded because nodes hung. A gateway now says whether it lacks room. `a_silent_gateway_is_still_awaited_...` is in `gateway/pool/`.
- The cluster was full behind a reader that had stopped, so going on freed nothing.
- Once it had begun, it lasted as long as that slice was crowded, and a sound standby with no link supplied nothing meanwhile. `other_slices_count_only_while_...` has these two. Both tests fail with the mends undone.

The field was first added with no new version of the protocol, so a mixed pair would have pooled nothing, and said nothing. `the_encoding_of_a_notice_...` now fails at any such change.

Those mends were attacked by reading, and held. The argument under Status is upheld, and the changed test in `gateway/pool/` demands what it did. A reader that takes its output in bursts
counts as away between them, so the standby is given up for another slice only at its next burst, which may be too late for that slice's buffer.

Found by that reading, and since staged. A program that waits for a rare token before it takes a denser output never came to its next burst, so the wait lasted the minute. That is mended. Bursts by the clock are under Status.

Later, by an independent tester:
The rule that a reader who awaits a rare output counts as waiting was attacked by reading, which found nothing beyond what is told under Cost.
Its regression test passed seven runs of seven on a crowded core, in at most 38 s.
