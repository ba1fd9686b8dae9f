# B83: A gateway exited if two nodes paused while it mended flags

## Who found it

An independent test of the fixes at 64b46101. No release had it.

## How it showed, and its cause

It said that a sample was out of reach, and all later packets were lost. The fix of [C106](C106-a-dump-waited-for-dead-nodes.md) had made every retriever give up after 15 s.

## Fix

A retriever waits unless it is made impatient, which only the `dump` command does. The gateway, `feed` and the trigger wait.

## Tests

[test_mended_flags.py](../../tests/gateway/test_mended_flags.py)

## Cost

None is known.
