# C15: delays and large firings took many times `--memory`

## Status

Fixed. On exactly the size that a refusal names, the worse of the two long carries on three busy nodes peaked at 90% to 99% of `--memory` in 28 runs. It had reached 149%, and after the first fixes 126%.
With one of eight nodes killed, its stand-in once reached 107%. That was before the last fixes, and was not run again. The tests allow 125%, as all such tests do.

## How it showed

Found by the review of a789985, in its parts on computation and on flow and memory.

Nodes with 128 MiB reached 808 to 1,079 MiB with `delay = 200000` on tokens of 4 KiB, and 435 to 465 MiB with a `repeat` by 400,000 after a long `mean`.
Under a loop with a long delay, nodes of 64 MiB reached 196 to 518 MiB.

## Cause

A plan's memory was that of an average unit, with states and held tokens. But the first unit makes all that follows from initial tokens, a rare firing passes on its whole push in one unit, and the carry holds every delayed token of a sequential stage.

The size in a refusal would not have done either. It left out the 20 MiB that a node's process takes, and was rounded to the nearest.

A long carry went beyond it for three more reasons. A saver gathered the whole snapshot at once, however many nodes shared the state. Nodes set aside twice the
history for each tape, which left no room to keep the carry for the next snapshot, so that had to be replayed. And the replay ran beside the live chain, each with a tape and a new carry.

What was left after that was traced by listing the live buffers at each peak. A task had its carry three times, and the node counted two: as it came in, on the tape, and copied from there to go out.
A need of a quarter of a block kept the whole block alive. And the pool kept 10 to 16 MiB of idle pages on top, however near the process was to its allowance. The heap played no part.

## Fix

- `compiler/src/cost/peak.rs` names the real first units, also of guests, and the units of the sixteen largest rare firings. Each piece counts its largest. A first unit counts only until the floor has passed it.
- The carry counts at the bound that disks are sized by (`graph/src/backlog.rs`), two and a half times: coming in, going out, and half of the tape between.
- A refusal names a `--memory` in whole MiB, for the neediest node. Choices depend on memory, so the search is run again at that size until it finds a plan. `retune plan --memory` now means the same as a node's.
- A tape that is mostly history is made at its size, and no longer grows to twice that (`exec/src/schedule.rs`). Nodes now reckon with that size too (`compiler/src/segment.rs`).
- A saver has a sixteenth of its memory on the way, or two chunks (`node/snapshots.rs`). Chunks are 4 MiB, and are cut between tokens if the first axis is too short.
  It asks every shard for one element at once, so that those which must replay do so together.
- While a task with carry runs, another starts only if its new carry fits too (`node/work/running.rs`).
- A carry that nearly fills its tape leaves in it, uncopied (`exec/src/tape.rs`). Plans still count two and a half, which is now slack.
- An answer of under half its buffer is copied, where it was a quarter (`node/serve.rs`).
- The pool keeps no idle pages beyond what `--memory` leaves after code, stacks and the heap, as measured at each tick (`buffer/src/pool.rs`).

## Tests

`compiler/tests/main/memory.rs`. On a cluster, two each in `tests/programs/test_delays.py` and `tests/memory/test_long_memory_programs.py`, which failed before.
`tests/memory/test_named_memory.py` runs six programs to their ends on the size that was named. The three without a long carry peaked at 60% to 68% of it.
The one on eight nodes reached 143% without the last three changes. The two long carries on three nodes reached 97% and 109% in that run, so they do not show the bug every time.
For tapes, `a_long_history_takes_its_own_size_on_a_tape_and_no_more` in `exec/src/schedule.rs`, which now counts the tapes and the carry together. No random programs were tried.
It was seen to fail with the carry copied. So were the new unit tests in `tape.rs`, `serve.rs` and `pool.rs`, each without its fix.
On crowded cores, state behind a delay peaked at 174 to 209 MiB of 173 in eight runs just before those three fixes, at 148 to 201 with only the first, and at 156 to 172 in 28 runs with all.

## Cost

Some programs that ran, in more memory than they were allowed, are refused. A search that nothing fits takes two or more times as long.
Snapshots are cut in other places, so the protocol's version and the control store's format have changed. A large one is stored a few chunks at a time.
In little memory, tasks with carry take turns, even if cores are idle. Neither was measured.
Nor were these: an answer of a quarter to a half of its buffer is copied once more, and a node that is near its allowance touches fresh pages more often.

## What was tried and failed

Counting the carry three times left the overshoot at 10%, since caches fill whatever room there is. It also refused two programs that the simulator runs within their memory.

Letting a saver have only half its budget of chunks on the way to disk left eight nodes at 149%, against 137% in an earlier run without it. That was undone.
The smaller tapes alone took three nodes from 112–118% to 66–108%, before [E2](E2-state-evicted-in-a-switch.md) kept more carry.

## Attacks

The test of the named size had allowed 1.5 times `--memory`. It now allows 1.25, as the others do.
Its five first cases, and the four tests above, were seen to fail on a build from before the fix. The compiler's tests were not.

`retune plan` still finds or accepts the plans of every scenario on that scenario's nodes, and a plan for each shipped program on four nodes of 4 GiB. On 1 GiB only `kurtosis.toml` is newly refused: it names 1,110 MiB.
The guides, `retune demo` and `bench/graphs/large.py` with 10,000 stages ran.

Two older tests were changed, and by reading are as strict. `a_plan_that_fits_nowhere_is_refused` gives its nodes 20 MiB less, so that the message still says 64 MiB.
The simulator's check of a proposal passes the floor, as the planner does, or it would count a first unit that will never run again.

With the last three changes, the marks were taken off. Repeated on crowded cores, some with slow syncs, state behind a delay then peaked at 101% to 126% in twelve runs, of which two were beyond the limit,
and the loop at 84% to 104%, which leaves little more room than one copy of its carry takes. That led to the last three fixes. The carry on eight nodes stayed at 88% to 94% in fourteen runs. But in three more, on overloaded cores, its output had not ended after 120 s.
It seems to have been slow, and not stuck: it needs over 20 s of a core. Two runs at once, beside twelve busy loops on one core, took 175 s with their staging. Both ended, and in the one that was read the output never paused for long. That test now has cores of its own.

`tests/storage/test_large_snapshots.py` kills every node after a snapshot that is cut between tokens, and compares all output. It held, with no axis and with a short one.
By reading, tasks that take turns cannot hang, since one waits only while another runs. In little memory a slow guest with state can hold up the main chain for one of its tasks, as on one core. That was not staged.

The last three fixes were read by someone else. A tape that leaves as carry is never written or lent again, since only a buffer with no other owner goes back to the scratch.
The pool releases only chunks in which nothing is lent, and its limit cannot keep `reserve` from ending. The cost of touching fresh pages was not timed.
Each of the six named-memory tests then passed ten times of ten on two shared cores. State behind a delay peaked at 90% to 100%, and the others at 82% or less.
The changed tests are as strict. The two that were deleted are now cases of `test_the_memory_that_a_refusal_names_will_do`, and the unit test counts the carry as well as the tapes against the same bounds.
