# B518: A `remove` could delete the run's only snapshot

## Who found it

An independent test of the system's limits at 572a65b0, on real processes. A soak met it after 341 removals.

## How it showed, and its cause

An output with no token near its end was removed, and the floor passed that end while the leader waited for the nodes. The check asked only whether the output had a token beyond it. An amendment below the floor renames the snapshot there, so both holders freed it, and one restart then stopped the run for good.
Reading the other amendments found a second way: `remove --discard-unread --at P` of a failed output took any P between its fault and its kept input.

## Fix

One function, `earliest_end`, says where outputs can end, for the first choice and for the last check. It includes the floor, so such a removal is tried again further on, or refused if it had `--at`. A discard is raised to the floor. The one place that appends an amendment asserts that it is not below the floor, which every simulated run now checks.

## Tests

- `a_removal_that_the_floor_overtakes_leaves_the_snapshot` in [floor.rs](../../crates/sim/tests/main/orders/floor.rs)
- `kept_input_is_not_discarded_from_below_the_floor` in [floor.rs](../../crates/sim/tests/main/orders/floor.rs)

## Cost

None.
