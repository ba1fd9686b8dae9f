# A30: a gateway that was paused while a digitiser restarted made one heap of two

## Status

Fixed. It is in a789985 too, by the code.

## How it showed

Found by an independent tester, in an attack on the fix of [A29](A29-heap-of-two-lives.md).

A digitiser that names the timestamp in first packets only died inside its fifth heap. It came back on the same port and counted from 1, while the gateway was paused. The first packet of its new fifth heap was lost.
1,536 samples from another time were flagged as real, against P80.

## Cause

A gateway's clock leaves out the time for which it did not run, since packets may have lain in its socket. So it saw no pause in that heap, and took the new packets for the rest of it.

## Fix

A heap's pause is now judged by the system's times of arrival too, which run on while the gateway does not (`gateway/socket.rs`, `spead/heaps.rs`).
And a packet that has the number of a heap just completed, with another timestamp, shows a restart however quick it was. In both cases the heap then takes only packets that repeat its timestamp.

It rests on SPEAD's own rule that numbers are not used again at once. A sender that is back at the same number within `--wait`, with all its timestamps up to there lost, looks just like one whose packets came out of order.

## Tests

`test_a_gateway_that_is_paused_while_a_digitiser_restarts_makes_no_heap_of_two` (`tests/regressions/clients/test_gateway_packets.py`). Both cases failed without the fix.

## Cost

Each packet is read with its time of arrival. That was not timed. A step of the time of day by more than `--wait` counts as a pause, and so can cost each digitiser a heap, flagged, unless all its packets have the timestamp.

## What was tried and failed

The reused number alone was not enough, since a paused gateway's socket may drop all those packets.
