# E18: a switch to `fetched` on slow links can stall for seconds

## Status

Open, and not traced. It may have come with [rehearsals](../rehearsal.md), or with another change of the same day.

## How it showed

Its test failed in one of two runs of the whole suite, on 1d295ddb. The switch was made after 12 s, and output stalled for 2.69 s. The machine was not to blame. Outputs were exact.

## Tests

`test_a_switch_to_fetched_frames_does_not_stall` in `tests/switches/test_slow_links.py`. We marked it after it had failed, and changed nothing else in it.

## What was tried

Nothing.
