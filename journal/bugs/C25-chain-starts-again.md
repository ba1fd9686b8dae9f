# C25: in little memory, a chain of state starts again and again

## Status

Open, but much rarer. Where the disks have room, a chain no longer starts again and again. But in the very least memory, output is still slow, and a switch stalled it for 0.5 to 0.9 s in 6 of 100 seeds.
Nothing is lost, and no answer is wrong.

## How it showed

Found by the review of a789985, in its part on switches. The README already named a case like it.

In the simulator, one stage with state feeds another whose carry is a fifth of a node's memory, under restarts and three switches.
In 9 of 2,000 seeds, output had not ended a minute after the last fault.

## Cause

In every trace that was read, output did advance. But for each few units of a reader, the chain that it reads was replayed from the snapshot, which takes quadratic time.
The cache had lost both the value that the reader needed next and every carry before it.

1. Tips went in the order of age. A large one pushed out the small tip of the feeding chain, and then went too.
2. A carry that was both in the cache and in a task's hands was counted twice.
3. The outputs of a task that was only waiting for a core were counted as if they were there.
4. An output of state lost its pin as soon as the *foremost* reader had passed it. A second reader a few units behind, or a stage that looks back, then needed a replay.
5. The oldest task of each chain is always admitted. When those filled the room, pinned outputs went, although the share that is safe for carry was mostly empty.
6. An older carry was evicted part by part. What was left took room, and no chain could start from it.
7. What readers and stages still need of state can be more than the sixth of the memory that it may take, or lie further back than is pinned.
8. Behind a backlog, a chain has passed the position of the next snapshot before that is chosen. In little memory the carry there has gone, so the chain runs twice.
9. A unit's output can have the very name of its carry. The carry then replaced it in the cache, so it had no pin, and went with the older carry.
10. In the least memory, values without state are evicted between two tasks that need them, and are made two or three times. Readers of state then fall seconds behind, as under overload.

## Fix

The first six are mended (`node/results.rs`, `node/pins.rs`, `node/memory.rs`). For the fourth, the view says where the last reader is that is within a window of the foremost.
What a task there could need stays pinned, within the same sixth of the memory. For the fifth, pinned outputs may share the eighth that was safe for carry alone.

For the seventh, a node whose pins do not fit *spills* (`node/spill.rs`). For ten seconds it copies all that state makes to its disk, ahead of eviction, and reads it back when it is wanted.
Pins now reach to the readers within eight windows of the foremost. Copies go when the floor passes them, and none outlives the process. They take at most a quarter of `--disk`, and are freed,
ahead of the next write, as blocks near three quarters. What is being written or read, and the index, count against `--memory`. If a read fails, or hangs for 2 s, the value is computed again.

For the eighth, the next snapshot is announced beyond where the chains can have got, and is waited for (`controller/marks.rs`). If the disks are short of room, input has paused, or nothing moves, the floor rises as it did before.
For the ninth, the output and the carry are kept apart.

What is left:

- The tenth cause. It was seen in four of the six stalls, none of which had a replay. One of those was a guest's reader, which got its initial tokens at once, and then waited for the backlog. The other two had a replay for a snapshot.
- Nothing is spilled on a disk that is three quarters full or in trouble, nor a value of over an eighth of the memory. A snapshot's carry of that size can still cost one replay.
- A reader over eight windows behind is served by a replay, unless the node is spilling anyway.

## Tests

- `switches_do_not_stall_where_guests_have_filled_the_memory` (`crates/sim/tests/main/state.rs`) is marked as open. Of its 40 seeds, 13 stalled for up to 2 s before the seventh to ninth causes were mended.
  It now has 100 seeds, of which 6 stall, and none with ample memory. Outside the mark it still demands that fewer than 18 do.
- `a_chain_does_not_start_again_and_again_in_the_least_memory_that_is_accepted` (`scripted.rs`) has lost its mark, and is otherwise unchanged. It ran 3,339 tasks again.
  Over 24 seeds of its scenario, 17,355 ran again before and 1,271 do now. With only the spill switched off 4,552 did, and with only the announcing, 13,260. On the smallest disks, 16 seeds run 1,717 again.
- `spill.rs` in the simulator runs 24 such seeds, with failing, hanging, full and rotten disks and power cuts, and with input that fills the disks.
  `node/spill.rs` has unit tests of the disk's share and of reads that fail, and `node/results.rs` one of the ninth cause. Each unit test fails without what it tests.
- `tests/storage/test_spill.py` has real nodes spill, and checks every bit: undisturbed, after the copies have rotted, after a kill, and in the next run.

`a_chain_that_starts_again_in_little_memory_is_not_starved_by_the_carry_of_its_own_later_tasks` is unchanged, and passes. `results.rs` has unit tests of the first, fourth, fifth and sixth causes.
Each of the last three fails without its own fix, and only then. No test shows the second or the third cause alone. No stall was staged on real processes.

Of 800 seeds of that scenario, 4 did not end before the first three were mended, and 1 after. In 3 of 195, over 1,000 tasks were run again.
Since a plan's memory counts its largest carry (C15), all 800 end, and none runs so many again. But they now make 420 switches where they first made 2,855.

With 7 or 6 units of memory in place of 9, one seed in 48 took a node up to 4% beyond its allowance. That was not traced, nor compared with the code before.

## Cost

The view has one more mark, so the control store's format and the protocol's version have changed. No limit of memory has risen, but pins fill theirs more often, which leaves less for cached input.

While a node spills, all that its state makes is also written to its disk, and a block may wait for up to 8 MiB of that, or one larger value. This was not measured on real disks.
Even in the fullest memory, a 32nd of it may be on its way there. Stores can hold a new kind of block, which an earlier release cannot read.
With room on the disks, snapshots are rarer: the floor trails by up to half a second more, or by two windows behind a backlog. So a crash can cost a longer replay.

## What was tried and failed

Mending the first cause, or the first two, left 3 of 800 seeds.

Pinning up to six units further back, for readers up to three windows behind, or in up to a third of the memory left 5 to 8 of 24 seeds stalling, against 3 without.

Spilling only while no block was being written left 9 of 60 seeds stalling, against 5.

## Attacks

These were made before the fourth to sixth causes were mended.

With forced guests and switches on three nodes with 4 units of memory, 7 of 11 seeds stalled for 0.5 to 2 s. With 5 units, 7 of 17 did, and one of them for 10 s.
In that one, three plans were in force and the oldest plan's chain started again from the snapshot dozens of times. It did not stall with 8 units or more.
Without guests, 1 of 122 seeds stalled, for 536 ms. The others were not traced, and nor was which eviction is to blame.

With 9 units, no fault and no switch, the first scenario ran 200 to 3,300 tasks again in 600 frames. With ample memory it ran at most 7 again, even under faults.

With 6 or 7 units that program is now refused. When the planner was told of more memory than there was, one of 199 seeds took a node 8% beyond its allowance.
No seed did so with memory that the planner knew of.

After they were mended, the guests' test was compared with its old form. Its first 8 seeds and its mark are as they were, and it has gained seeds and a limit, so it is as strict.
With later timings, 11 of its 40 seeds stall.

Real nodes on crowded cores were run once each with and without the fourth and fifth fixes. A long loop peaked at 170 MiB of 172 both times, and state behind a long delay at 214 and 206 of 173
(see [C15](C15-memory-of-the-worst-position.md)). With two readers, of which one trailed, and one switch, they peaked at 95 and 88 MiB of 96.
So the pins may cost some 8 MiB there, but single runs cannot show that. By reading, a switch is accepted if its carry fits in the eighth, and pinned outputs can now fill the rest of that eighth on top.
A switch that only just fits then leaves less of the reserve than it did. That was not staged.

The spill and the announced snapshots were attacked last. No wrong answer, loss or hang was found.

- On real nodes of 96 MiB, a reader 64 frames behind made one spill nearly all of those. Beside the cases in `test_spill.py`, these held, once each: input that fills the disks and then the loss of another node,
  whose blocks were all copied again; draining the node that spilled; an old disk with the copies of an earlier run; a restart of the controller. At rest and at the end of a stream the floor rose to the last place for a snapshot.
- If a new run does not clear the copies, the test of the next run gets a wrong answer. With no spill, the simulator's test of reruns fails.
- `spilled_results_give_way_when_input_fills_the_disks` still passes if copies give way only when another is written. Only the unit test shows that they also do so for blocks alone.
- Only read: amendments, guests, tables, other slices and input that is replaced, for all of which a copy is exactly as valid as a result in memory; `forget`; and that the store's journal,
  which never shrinks, can grow by some 4% of a small disk through many tiny copies, within the 7% that blocks leave free.
- The two tests of this bug that were changed are stricter than before.

With a least window of 16 units, `a_chain_does_not_start_again_and_again_in_the_least_memory_that_is_accepted` runs 940 tasks again, where it allows 600. It is marked as this bug, and still fails at 1,000.
It passes with windows of 8, 12, 14, 18, 20 and 256, so the timing decides.

Its traces then showed three more causes. With all three mended it ran 180 tasks again in place of 940, and it has no mark. They were not measured apart.

- A reader that only confirmed late seemed to trail, so nodes made its output again, from state that had lost its pin. A node now remembers what it has answered (`compute/trailing.rs`).
- An owner that also saved the snapshot held a fourth copy of its carry. Owners are now the last of a frame's runners to be chosen as savers.
- When two carries did not fit, all pinned outputs went first, and then both carries. Now the one for the snapshot goes first.

The guests' test still stalls in 2 or 3 of 100 seeds, for 0.63 s under one timing and up to 3 s under another, so this stays open.

Later the tuner put both chains on one node in one seed, and that test ran 1,721 tasks again. The snapshot's carry was too large to spill, so every snapshot cost a replay.
A carry of up to a quarter of the memory is now spilled, and then needs no pin. The test passes again.

With [rehearsals](../rehearsal.md), none of the guests' 100 seeds stalls, and one of the next 100 does, for 2 s. The marked check therefore goes on through further seeds until one shows the bug.
