# C25: in little memory, a chain of state starts again and again

## Status

Open: three of its four causes are mended. Output can still be slow in little memory, and a switch can stall it for seconds. Nothing is lost, and no answer is wrong.

## How it showed

In the simulator, one stage with state feeds another whose carry is a fifth of a node's memory, under restarts and three switches.
In 9 of 2,000 seeds, output had not ended a minute after the last fault.

## Cause

In every trace that was read, output did advance. But for each few units of a reader, the chain that it reads was replayed from the snapshot, which takes quadratic time.
The cache had lost both the value that the reader needed next and every carry before it, for four reasons.

1. Tips went in the order of age. A large one pushed out the small tip of the feeding chain, and then went too.
2. A carry that was both in the cache and in a task's hands was counted twice.
3. The outputs of a task that was only waiting for a core were counted as if they were there.
4. The oldest task of each chain is always admitted. If one or two of them, each with its carry coming in and going out, fill the room, the cache really has next to none.

## Fix

The first three are mended (`node/results.rs`, `node/memory.rs`). The fourth is not. It needs a place on the disk for carry between snapshots,
or a switch that waits until the chains of all plans fit together.

## Tests

Two simulator tests are marked as open. Both use memory that the planner accepts, and have no fault.

- `switches_do_not_stall_where_guests_have_filled_the_memory` (`crates/sim/tests/main/state.rs`).
- `a_chain_does_not_start_again_and_again_in_the_least_memory_that_is_accepted` (`crates/sim/tests/main/scripted.rs`).

`a_chain_that_starts_again_in_little_memory_is_not_starved_by_the_carry_of_its_own_later_tasks` is unchanged, and passes again. `results.rs` has a unit test of the first reason.
No test shows the second or the third reason alone.

Of 800 seeds of that scenario, 4 did not end before these changes, and 1 after. In 3 of 195, over 1,000 tasks were run again.
Since a plan's memory counts its largest carry (C15), all 800 end, and none runs so many again. But they now make 420 switches where they first made 2,855,
so that scenario mostly avoids the fourth cause.

With 7 or 6 units of memory in place of 9, one seed in 48 took a node up to 4% beyond its allowance. That was not traced, nor compared with the code before.

## Cost

None that was measured.

## What was tried and failed

Mending the first reason, or the first two, left 3 of 800 seeds.

## Attacks

With forced guests and switches on three nodes with 4 units of memory, 7 of 11 seeds stalled for 0.5 to 2 s. With 5 units, 7 of 17 did, and one of them for 10 s.
In that one, three plans were in force and the oldest plan's chain started again from the snapshot dozens of times. It did not stall with 8 units or more.
Without guests, 1 of 122 seeds stalled, for 536 ms. The others were not traced, and nor was which eviction is to blame.

With 9 units, no fault and no switch, the first scenario ran 200 to 3,300 tasks again in 600 frames. With ample memory it ran at most 7 again, even under faults.

With 6 or 7 units that program is now refused. When the planner was told of more memory than there was, one of 199 seeds took a node 8% beyond its allowance.
No seed did so with memory that the planner knew of.
