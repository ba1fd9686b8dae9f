# D11: guests' allowances added up, and compiling had no limit

## Status

Fixed. It is what [D5](D5-cost-of-checking.md) left. The amounts are estimates from the text, and compiling is counted once for each stage, though a node compiles a stage again for another slice or version of a table.

## How it showed

Found by an attack on the fix of [D5](D5-cost-of-checking.md).

Guests of 25 written stages, each with a computed list of 2¹⁸ items, were added to an idle run on nodes with `--memory 256MiB`. All were accepted.
A node peaked at 183 MiB with one, 217 MiB with two and 485 MiB with three.

A program of 200 stages with 1,000 `tan` each was accepted. After a node had used 20 s of its processor the only token had not come.

## Cause

Each guest was checked with an `Allowance` of its own, which was not tied to `--memory`. And that counted the work of checking, but not of compiling.

## Fix

- A graph records its `Expense` (`graph/src/file/allowance.rs`). A guest's is added to its host's, and the sum has the limits of one program. Guests that were removed still count, since they are kept, and checked again at each start.
- Each step of a written stage counts 40 µs and 4 KiB for compiling, and a call of the maths library eight times that. Thirteen shapes of stage were timed for this; the dearest took about as much.
- A plan needs of every node three times what the definitions keep, and the memory to compile the largest stage, less 4 MiB. So a program that is too large for `--memory` is refused like any other plan that does not fit.

## Tests

`the_time_for_compiling_counts_too` and `a_run_and_all_its_guests_share_one_allowance` in `lang/tests/main/limits.rs`.
On a cluster, the two in `tests/security/test_costly_guests.py`, which failed before.

## Cost

A very large program or guest that was accepted before may be refused. For plain arithmetic the estimate of compiling is about five times too high.

## What was tried and failed

Nothing.

## Attacks

Both tests on a cluster were seen to fail on a build from before the fix. Those in `limits.rs` were not run without it.
Every shipped program is still accepted, and the guides, `retune demo` and `bench/graphs/large.py` with 10,000 stages ran.
By reading, the allowance follows from the text alone, so a node or a restarted controller of the same release cannot refuse what was committed.
