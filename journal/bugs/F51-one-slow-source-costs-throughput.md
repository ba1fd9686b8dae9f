# F51: One source that cannot keep up can cost a third of the throughput

## Status

Open. It breaks P118, which allows a tenth.

## Who found it

[The list of promises](../../checks/outside/PROMISES.md) ruled that the manual's caveat K103 is a bug. Its test first staged it at 69461e10.

## How it showed

Four hosts had a node and a source each, and one link carried 6.25 MB/s. When each source offered 5 MB/s, all of that came through. When each offered 16, four runs delivered 3.5, 4.2, 5.1 and 5.4, so it shows only in some runs. In one run with no slow link, all 16 came through.
With dealing by turns and unasked sending, three runs on a crowded machine delivered 4.8, 3.1 and 5.8.

## Cause

Not traced. It may differ from that of [the case in the model](../slow-source.md), whose source had a slow processor and not a slow link.

## Fix

None was tried for this case. [The same page](../slow-source.md) has the changes that helped the model once its disks were full.

## Tests

[test_slow_source.py](../../tests/large/test_slow_source.py), which runs only when named.
