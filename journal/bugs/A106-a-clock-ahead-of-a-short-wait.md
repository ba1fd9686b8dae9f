# A106: A gateway believes a clock that is up to 0.1 s ahead, even with a shorter `--wait`

## Status

It is fixed. It broke P102. The default `--wait` of 0.2 s was not affected.

## Who found it

[The list of promises](../../checks/outside/PROMISES.md) ruled that the manual's caveat K52 is a bug. Its test first staged it at 69461e10.

## How it showed

With `--wait 0.02`, one clock of eight jumped 80 ms ahead for 2 s. All of its samples were flagged as real, in the wrong places. After a jump of 160 ms, none were.

## Cause

`Settings::tolerance` in [settings.rs](../../crates/gateway/src/settings.rs) is at least two intervals between a gateway's reports to the array clock, and packets were judged by it.

## Fix

See [one verdict for each heap](../one-verdict-for-each-heap.md). Packets are judged by `--wait` itself. Only the lifetime of a vote is at least 0.1 s.

## Tests

[test_short_wait.py](../../tests/gateway/test_short_wait.py).
