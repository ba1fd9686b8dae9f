# C110: A standby waits for the election if the leader dies with the active gateway

## Status

Open. It breaks P117, which allows a second. Every sample was stored or salvaged.

## Who found it

[The list of promises](../../checks/outside/PROMISES.md) ruled that the manual's caveat K60 is a bug. Its test first staged it at 69461e10.

## How it showed

The active gateway, a node and one of three controllers were killed together. The standby took over in 2.8 to 3.3 s if that controller led, and in 0.3 to 0.5 s if it did not, in five runs of each.

## Cause

A takeover needs a leader, and a change of leader takes 2 to 3 s (P40).

## Fix

None was tried.

## Tests

[test_takeover_with_the_leader.py](../../tests/large/test_takeover_with_the_leader.py), which runs only when named.
