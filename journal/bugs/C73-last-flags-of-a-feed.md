# C73: after a `feed` with flags and no `--close`, the last output waits

## Status

Fixed. Nothing was lost, and no output was wrong.

## How it showed

Found by an independent tester. A VDIF file of 25 stretches was fed, and `feed` succeeded. A dump had all 25 flags, but in 22 runs of 22 the controller knew of only 0 to 24.
Output stood there, as did the zeros of `retune fill` for another slice. `status` named the source of the samples, and not that of the flags. With `--close`, 6 runs of 6 gave all their output.

## Cause

`FlagFeed::run` ended with `Source::flush`, which does not tell the controller.

## Fix

It ends with `Source::checkpoint`.

## Tests

`tests/formats/test_flagged_feed.py`.
