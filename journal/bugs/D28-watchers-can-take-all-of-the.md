# D28: Watchers could take all of the dashboard's waterfalls

## Who found it

An independent test of the guards, at d8f0b98b.

## How it showed, and its cause

Eight waterfalls with `watch.token` made an operator's get 429, as there was one pool of seats.

## Fix

Watchers may have six of the eight.

## Tests

[test_waterfall_seats.py](../../tests/security/test_waterfall_seats.py)

## Cost

A seventh watcher gets 429.
