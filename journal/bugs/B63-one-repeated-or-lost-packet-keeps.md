# B63: One repeated or lost packet kept a whole late stretch out of `dump --salvage`

## Status

It is fixed. No receiver can tell the late packets before a lost one from those of a wrong clock, as [one verdict for each heap](../one-verdict-for-each-heap.md) shows. So they go to a file beside the dump.

## Who found it

An independent test of the gateway, and an audit of the promises, at d8f0b98b.

## How it showed, and its cause

A copy was known only while the first packet's bytes were held. Later it counted as a sign of a wrong clock. So did the gap that a lost packet left in a late stretch.

## Earlier fixes

Each lane keeps fingerprints of up to 4,096 packets, by which it knows a copy.

Two fixes for the loss failed. The first forgave gaps of up to half of `--wait` in all. The gateway's simulation then found 245 cases of a wrong timestamp that was believed. The second did so only for a stretch that came among unbroken timely packets and had its last packet, and still gave 100.
A wrong sample in a dump is worse than one that stays in the salvage file, so both were undone.

A third also demanded that late packets begin and end exactly where the hole between timely ones does. It broke 52 of the usual runs.
A fourth added that timely packets overtook the packet and both those ends, and have run on without a gap since. It passed the marked test and all the usual seeds. But it believed a wrong clock in 2 of 16,500 fresh runs, at seeds 11556 and 20701, once by 0.6 s. So it was undone too.
Judging at `dump --salvage` was not built. The salvage file lacks the timely packets' arrivals, so the dump knows less than the fourth fix did.

## Tests

[test_late_stretches.py](../../tests/gateway/test_late_stretches.py), [test_salvaged_dumps.py](../../tests/gateway/test_salvaged_dumps.py). The first runs both the loss and the wrong clock that looks the same.

## Cost

A hash of each packet (all of it since [A90](A90-a-packet-with-the-same-ends.md)), and a few MiB. Speed was not measured.
