# C58: an absent source was never filled beside a sparse one whose period exceeds the disks

## Status

Fixed. It came with the fix of [B31](B31-fill-of-a-source-in-step.md), and was in no release.

## How it showed

Found by an independent tester, in an attack on the fix of B31.

One input had a token every 512 frames, and the disks held about 100 frames of the other, whose source stopped. Neither `retune fill` nor `fill_after` wrote a zero, against P71. Nothing was lost.

## Cause

Zeros went only as far as another source's acknowledged tokens. The sparse token waited for room, and room waited for the zeros.

## Fix

A sparse source that says it is waiting, and whose next token lies beyond the limit of ingress, counts as having got to that token (`controller/absence.rs`). One that rests does not.
Its word counts only for half a second, for that very token, and once it has finished opening.

## Tests

`test_an_absent_source_is_filled_beside_one_whose_period_is_longer_than_the_disks_hold` (`tests/ingest/test_sparse_inputs.py`). Both cases failed without the fix.
`test_a_sparse_token_that_had_to_wait_has_nobody_filled_once_it_is_stored` failed with its first form.

## Cost

None.

## What was tried and failed

The first form believed a source's latest report for good. An independent tester found that this brought B31 back: a `feed` that ended with the awaited token never said so, and a whole period of the other input became zeros.

## Attacks

By an independent tester, on real processes.
The four cases that showed the bug pass, and opening the sparse source 15 times without a token wrote no zeros. The fix brought B31 back in one case: a command fed one sparse token, had to wait for the other input, and ended.
The other source, which trailed nobody, was then replaced by zeros for a whole period, in 4 runs of 4. That did not happen before the fix, or if the sparse source stayed open.
With the final form, the six cases of the script that showed that harm pass. Filling beside a waiting sparse token went on through a change of leader, a restart of a node and a pause of that source, and stopped at exactly one period (one run each).
A sparse source that was killed while it waited had nobody filled.
