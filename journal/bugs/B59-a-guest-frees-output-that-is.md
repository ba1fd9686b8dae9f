# B59: A guest freed output that was held for the first subscription, and ending the only subscription freed nothing

## Who found it

An independent test of live changes at d8f0b98b.

## How it showed, and its cause

Output was held while the whole run had no subscription. That could not tell a run that never had one from a run whose last had been ended.

## Fix

A program or guest that has no subscription, and is not best-effort, gets one called `first-reader` for each output. The first real subscription to that output takes its place. A stored run gets them when its cluster moves to version 30.

## Tests

[test_kept_input.py](../../tests/guests/test_kept_input.py)

## Cost

Such a run now waits for a reader of each output. `retune unsubscribe first-reader` ends that.
