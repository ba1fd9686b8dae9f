# A120: Each change of leader widens the tolerance for a clock that is ahead

## Status

It is fixed. It broke P102, beyond the two round trips that the manual allows. It was seen only in the simulation, and was not tried on real processes.

## Who found it

The gateway's simulation, at seed 6169 with delayed paths, which is beyond its usual seeds.

## How it showed

One clock of five was 2 s ahead, and the network held its packets up. One of them arrived 0.63 s ahead of its timestamp, while no controller answered.
It waited as early until a new leader answered, 2.6 s later, and was then stored as real. With round trips of up to 0.2 s, the manual allows 0.6 s.

## Cause

The array clock has a lower and an upper bound, and early packets are judged by the upper. A new leader inherits that from a gateway, and `ArrayClock::record` adds the report's time of travel to it.
Only a live majority brings it down again, and most antennas were held up or silent. After three elections in turn, the bounds were 0.36, 0.49 and 0.61 s apart.
`Clock::judge` holds a waiting packet against the newest bound, even if that is wider than the one under which it arrived.

## Fix

See [one verdict for each heap](../one-verdict-for-each-heap.md). Each gateway keeps its own clock, and only the live votes of a majority change the bounds of a set one. A new leader inherits nothing.

## Tests

`elections_do_not_widen_the_tolerance_for_a_clock_that_is_ahead` in [adversary.rs](../../crates/gateway/tests/main/adversary.rs) runs that seed. `changes_of_leader_leave_the_clock_of_a_minority_as_it_is` in [clocks.rs](../../crates/gateway/tests/main/clocks.rs) stages it.
