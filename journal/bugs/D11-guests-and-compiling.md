# D11: guests' allowances add up, and compiling has no limit

## Status

Open. It is what [D5](D5-cost-of-checking.md) left. It needs the right to submit or add a program.

## How it showed

Guests of 25 written stages, each with a computed list of 2¹⁸ items, were added to an idle run on nodes with `--memory 256MiB`. All were accepted.
A node peaked at 183 MiB with one, 217 MiB with two and 485 MiB with three. In another run two took 268 MiB.

A program of 200 stages with 1,000 `tan` each was accepted. After a node had used 20 s of its processor the only token had not come,
and status said that the run waited for "the tables to reach the nodes".

## Cause

By reading: each guest is checked with an `Allowance` of its own (`graph/src/file/allowance.rs`), which is not tied to `--memory`. And that counts the work of checking, but not of compiling.

## Fix

None yet. A run and all its guests would have to share one allowance, with an estimate for compiling.

## Tests

Two in `tests/regressions/access/test_costly_guests.py`, which are marked as open.

## Cost

None.

## What was tried and failed

No fix was tried.
