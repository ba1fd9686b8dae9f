# C1: after outputs were removed one by one, every node aborted at the next plan

## Status

Fixed. A plan that is committed without being prepared, as by `--stop-the-world`, cannot be refused by a node. A panic in its kernels would still end the node that is given its tasks.

## How it showed

An output was removed, and later one that was made from it. After both had left the plan, any further removal made the next switch abort every node, and again at each restart.

## Cause

Retirement clears the reads of a stage, so the later output no longer claimed the stage before it. The earlier output then did, which overwrote the removal and made the stage part of the plan again, with no reads.

## Fix

A retired stage stays retired, and `Compiled::new` refuses a stage with no reads.

A panic while a plan is made or prepared is now a refusal of that plan (`containment.rs`, `controller/panics.rs`). A node reports it and lives on. The controller drops the proposal,
and `add` or `switch` fails with the reason. If it is the first plan, the run halts and `submit` fails. A plan that nobody asked for is tried again later.

## Tests

`a_retired_stage_stays_retired` in `crates/stages/tests/main/amendments.rs` failed without the fix, and the simulator checks the same at every amendment.
On real processes: `tests/regressions/control/test_retired_stage.py`.

For panics: `a_guest_whose_kernels_panic_is_refused_and_leaves_no_trace` in the simulator, and unit tests in `node/src/workers.rs` and `controller/errands.rs`.
The simulator itself contains no panic, so it still finds them.

## Cost

A node's report has one more field. One node that panics on a plan is enough to refuse it.

## What was tried and failed

Nothing.

## Attacks

64 fresh seeds with 122 retirements, and 16 with a guest whose kernels panic. It held.
No program is known that makes a kernel panic, so the case of `--stop-the-world` was confirmed only by reading `Controller::propose`.
