# C101: A viewer or a Python `Cluster` that has missed about 300 leaders is refused

## Status

Open. Nothing is lost.

## Who found it

The fix of [A74](A74-nodes-follow-a-control-store-that.md) foresaw it.

## How it showed, and its cause

A Python process was paused while the controller restarted 330 times. Its `Cluster` then failed, saying that the store was rolled back or that it had missed hundreds of leaders.
The history of terms is bounded, and only nodes, sources and subscriptions have bookmarks in it. A new command or `Cluster` works, and the dashboard makes a new client by itself.

## Fix

None was built. Two were judged by reasoning.
The client could forget its view and go on. But it cannot tell a forgotten term from a store that has gone back, and would believe such a store.
Each process could have a bookmark. But a leader cannot tell one that has ended from one that is cut off, so a `status` in each term would push the others out.

## Tests

[test_absent_client.py](../../tests/control/test_absent_client.py)
