# A121: A clock that lags is believed while the other antennas' heaps look early

## Status

It is fixed. The manual said that `dump --salvage` leaves out a packet that is over `--wait` behind both a set clock and the other antennas, unless it looks delayed.
This was seen only in the simulation, and was not tried on real processes.

## Who found it

The gateway's simulation, at seed 5657 with delayed paths, which is beyond its usual seeds.

## How it showed

The network delayed packets by up to 0.6 s, so the array clock was 0.4 s behind when the leader was lost for 0.3 s. One antenna's clock was 0.21 s behind.
One of its packets arrived 0.27 s behind the array clock, and 0.23 s behind the front. A standby placed it, and later salvaged it as `incomplete`, which a dump may use. It did not reach the stream.

## Cause

This is from the run's trace and from reading. A packet is overdue only if the array is known to have passed it a `--wait` earlier. The gateway learns that from the controller, and from packets that it places.
The new leader's first front had come only 0.17 s before. The other antennas' right packets had passed that place earlier, but they were ahead of the lagging array clock, or shared a heap with one that was.
So they were salvaged as early, and did not raise `heard_front` in [window.rs](../../crates/gateway/src/window.rs).

It is a narrow case. The simulation's judge holds only one packet against the gateway, which was in time itself and shared the verdict of its heap.

## Fix

See [one verdict for each heap](../one-verdict-for-each-heap.md). A late packet is no longer believed merely because nothing is known to have passed it. Its antenna must come in time again, or the clock must go back to it.
An early packet now moves the furthest position up to the clock, which makes no right packet late.

## Tests

`a_clock_that_lags_is_doubted_although_the_other_antennas_look_early` in [adversary.rs](../../crates/gateway/tests/main/adversary.rs) runs that seed. `a_lone_antenna_that_falls_behind_is_doubted` in [clocks.rs](../../crates/gateway/tests/main/clocks.rs) stages the rule.
