# A81: A missing or wrong `--origin` misplaces samples

## Status

Both cases below are fixed. One is open: a lone gateway lacks an origin that is a whole number of heaps and under `--longest-gap`, and no live `start` contradicts it.

## Who found it

The fix of [A58](A58-options-that-change-in-a-run.md) left it, and a later test showed it on real processes.

## How it showed, and its cause

It breaks P101, and takes one wrong option. The senders' counter stood at 640 at sample 0.

- A lone gateway without `--origin` took the default of 0. Of 133,120 positions, 132,480 had samples of another time, flagged as real. Origins were compared only between slices.
- One slice had `--origin 640` and the other `--origin 64`. Of 126,976 positions, 126,400 were wrong and flagged as real. A difference between two stated origins got only a warning.

## Fix

A slice whose stated origin or step differs from another's is refused without `--own-senders`. If both differ, and all four are stated, that describes another counter, and still gets a warning.

The default origin is tried against an empty slice's heaps. They are salvaged, and `--origin` is named, unless they lie a whole number of heaps from 0 and are at most two minutes further on than a recent `start` allows. A first limit of 2 s refused a gateway whose own clock was 5 s slow.
While the slice is empty and has no running gateway, a new one may correct the default.

In the open case, the packets are exactly those that a late gateway hears from senders that count from 0. The only fix is to require `--origin` whenever heap 0 is not heard.
That was not done: it would refuse the manual's own example whenever the digitisers start first.

## Tests

[test_origins.py](../../tests/gateway/test_origins.py). The open part has [test_remainders_origins.py](../../checks/finds/remainders/test_remainders_origins.py).

## Cost

Slices with origins of their own need `--own-senders`. Senders whose heaps vary in length need `--origin 0`, or else their first heaps are salvaged if heap 0 is missed. Speed was not measured.
