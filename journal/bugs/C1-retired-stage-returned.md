# C1: after outputs were removed one by one, every node aborted at the next plan

## Status

Fixed. A node that lacks a version of a table prepares nothing, and runs the tasks of a plan that stopped the world untried. Only there would a panic in building its kernels still end the node.

## How it showed

Found by the review of a789985, in its part on the control plane.

An output was removed, and later one that was made from it. After both had left the plan, any further removal made the next switch abort every node, and again at each restart.

## Cause

Retirement clears the reads of a stage, so the later output no longer claimed the stage before it. The earlier output then did, which overwrote the removal and made the stage part of the plan again, with no reads.

## Fix

A retired stage stays retired, and `Compiled::new` refuses a stage with no reads.

A panic while a plan is made or prepared is now a refusal of that plan (`containment.rs`, `controller/panics.rs`). A node reports it and lives on. The controller drops the proposal,
and `add` or `switch` fails with the reason. If it is the first plan, the run halts and `submit` fails. A plan that nobody asked for is tried again later.

A plan that stops the world is committed unprepared, so a node admits none of its tasks until it has built the kernels. If that panics, the controller puts back the plan that ran before,
or any other if that is gone, and `why` gives the reason. So does `switch`, if it is still waiting.

## Tests

`a_retired_stage_stays_retired` in `crates/stages/tests/main/amendments.rs` failed without the fix, and the simulator checks the same at every amendment.
On real processes: `tests/guests/test_retired_stage.py`.

For panics: `a_guest_whose_kernels_panic_is_refused_and_leaves_no_trace` and `a_plan_that_stops_the_world_and_whose_kernels_panic_is_replaced` in the simulator, and unit tests in `node/src/workers.rs` and `controller/errands.rs`.
The simulator itself contains no panic, so it still finds them.

## Cost

A node's report has one more field. One node that panics on a plan is enough to refuse it. After a stop of the world, the first task waits for all of its node's kernels, and not only for its own.

## What was tried and failed

Nothing.

## Attacks

64 fresh seeds with 122 retirements, and 16 with a guest whose kernels panic. It held.
No program is known that makes a kernel panic, so the case of `--stop-the-world` was run only in the simulator.

The replacement of a plan that stopped the world was read by a second person, who found nothing. Its test was not run without the fix.
