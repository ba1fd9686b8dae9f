# C111: A pause of the only host let a waiting small host in, which stopped the stream

## Who found it

An independent test of the core at 69461e10.

## How it showed, and its cause

A small node of a second host was rightly [kept drained](C93-a-small-second-host-joins.md). The first host was then paused or restarted. When it was back, the small node was in service, and input waited for its disk.

A node was kept out only if the serving nodes could carry the run without it. They could not while some were marked down.

## Fix

The nodes of that host that are down count too, unless they have been drained or forgotten. [A later rule](../small-hosts.md) replaced that.

## Tests

`test_a_pause_of_the_large_host_does_not_let_the_small_one_in` in [test_small_host_losses.py](../../tests/storage/test_small_host_losses.py)

## Cost

None is known.
