# B422: An overloaded gateway passed a fraction of what it could

## Who found it

An independent test of the clients and connectors at 572a65b0.

## How it showed, and its cause

On one core it passed all of 600 MB/s, and 182 to 244 when it was offered 2,200. The threads that read and decode have the higher priority. They spent two thirds of the core on packets that fitted neither the buffer nor the salvage file, and left a fifth for sending.
[Several threads](../gateway-threads.md) had helped only where there were cores to spare.

## Fix

While both are full, [a socket filter](../../crates/client/src/gateway/shedder.rs) has the kernel drop the packets of the size that samples come in. About 50 a second still pass for each lane, so that antennas vote and a standby does not take the gateway for deaf. Stops, and descriptors of any other size, pass too.
Nothing is dropped that the salvage file would have taken, so until that is full or behind, the time still goes to salvage.

The builds took turns on one core of a machine that was full of other work, with `--buffer 512MiB` and `--salvage-limit 50MB`. The sender was late in most runs, so these are rough. They are the MB/s stored as real in the second half of 8 s.

| offered | before | after |
|--:|--:|--:|
| 600 | 486, 630, 499 | 465, 384, 563 |
| 1,800 | 360, 104, 112 | 500, 525, 489 |

So it passes 0.87 to 1.37 of its rate in the run just before, and 0.78 to 0.83 of the best that any run reached. It was not measured on an idle machine, or on several cores.

To read only each packet's head was weighed. That still costs a system call for each, and misses the heads of packets that the kernel has coalesced.

## Tests

[shedder.rs](../../crates/client/src/gateway/shedder.rs), [test_overloaded_gateway.py](../../tests/large/test_overloaded_gateway.py)

## Cost

Packets that are dropped so are not counted as `unsaved`, and stragglers for frames that are still open are dropped with them. Descriptors whose packets have just the size of the samples' can be missed, as in any loss.
