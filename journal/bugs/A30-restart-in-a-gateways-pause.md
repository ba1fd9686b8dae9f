# A30: a gateway that is paused while a digitiser restarts can make one heap of two

## Status

Open in part. It is in a789985 too, by the code.

## How it showed

Found by an independent tester, in an attack on the fix of [A29](A29-heap-of-two-lives.md).

A digitiser that names the timestamp in first packets only died inside its fifth heap. It came back on the same port and counted from 1, while the gateway was paused. The first packet of its new fifth heap was lost.
1,536 samples from another time were flagged as real, against P80.

## Cause

A gateway's clock leaves out the time for which it did not run, since packets may have lain in its socket. So it saw no pause in that heap, and took the new packets for the rest of it.

## Fix

A packet that has the number of a heap just completed, and another timestamp, shows a restart. That sender's unfinished heaps then take only packets that repeat their timestamps (`spead/heaps.rs`).

What is left also needs the first packets of all those earlier heaps to be lost, as when the paused gateway's socket is full. A restart that takes less than `--wait` is no different from such a pause.
A digitiser that has the timestamp in every packet is safe, as is one that does not use its numbers again.

## Tests

`test_a_gateway_that_is_paused_while_a_digitiser_restarts_makes_no_heap_of_two` (`tests/regressions/clients/test_gateway_packets.py`). Its first case failed without the fix, and its second is marked as this bug.

## Cost

None.

## What was tried and failed

To doubt every unfinished heap after a pause of the gateway would close it, but each such pause would then cost a heap of every digitiser. That was weighed, and not built.
The kernel's times of arrival would show the digitiser's pause without that cost. That was not tried.
