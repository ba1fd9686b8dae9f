# A30: a gateway that was paused while a digitiser restarted made one heap of two

## Status

Fixed. With `--join-heaps`, which is off by default, packets are joined by heap number again, and the manual states this risk.

## How it showed

Found by an independent tester, in an attack on the fix of [A29](A29-heap-of-two-lives.md).

A digitiser that names the timestamp in first packets only died inside its fifth heap. It came back on the same port and counted from 1, while the gateway was paused. The first packet of its new fifth heap was lost.
1,536 samples from another time were flagged as real, against P80.

## Cause

A gateway's clock leaves out the time for which it did not run, since packets may have lain in its socket. So it saw no pause in that heap, and took the new packets for the rest of it.

## Fix

The gateway was [rebuilt](../gateway-that-does-not-guess.md).
A packet is placed only by the timestamp and antenna that it carries itself. A packet that lacks them could be of either life of its sender, so it is salvaged.

## Tests

The tests whose names begin with `a30_` in `crates/gateway/tests/main/staged.rs` stage it against the state machine.
`test_a_digitiser_that_restarts_inside_a_heap_makes_no_heap_of_two` in `tests/gateway/test_gateway_packets.py` runs real processes.

## Cost

A sender whose heaps take several packets must repeat its item pointers in each.

## Earlier attempts

The rest of this file describes the first gateway, as it was in bccd3e95. That code has gone, and so have many of its tests.

### What was left open

Open in part: a pause of the gateway no longer hides a restart, but one that takes less than `--wait` can go unseen. It is in a789985 too, by the code.

### The partial fix

A heap's pause is now judged by the system's times of arrival too, which run on while the gateway does not (`gateway/socket.rs`, `spead/heaps.rs`).
And a packet that has the number of a heap just completed, with another timestamp, shows a restart however quick it was. In both cases the heap then takes only packets that repeat its timestamp.

A packet that has other bytes for a piece that has come begins the heap anew.

What is left is a sender that is back at the same number within `--wait`, with all its timestamps up to there lost, and whose packets fill only holes. So is an old heap that lacks its first packet, and is completed by the new one's. Up to that heap's end, those are the very packets of a sound heap.
So only a later timestamp could show it, and every heap would have to wait for the next. That was not built.

### Its tests

`test_a_gateway_that_is_paused_while_a_digitiser_restarts_makes_no_heap_of_two` (`tests/gateway/test_gateway_packets.py`). Both cases failed without the fix.
`a_restart_within_the_wait_makes_no_heap_of_two` (`crates/formats/tests/main/spead/ends.rs`) has the overlap, which failed without its fix, and what is left, marked as this bug.

### Its cost

Each packet is read with its time of arrival. With packets of 1 KiB that takes the reading thread a fifth more processor time: 1.96 µs for 1.63. A step of the time of day by more than `--wait` counts as a pause, and so can cost each digitiser a heap, flagged, unless all its packets have the timestamp.

### What was tried and failed

The reused number alone was not enough, since a paused gateway's socket may drop all those packets.

### Attacks

By an independent tester, on real processes.
The case that showed the bug passes, and its two regression tests failed before the fix and passed 14 of 14 runs on crowded cores.
Streams over IPv4, IPv6, mapped IPv4 and IPv4 multicast were stored exactly across a pause of the gateway; with packets of 1 KiB, reading one took about a fifth more processor time (2.0 against 1.6 µs, on a busy machine).
As before the fix, a digitiser that died in its first heap, was back within `--wait` and lost its first packet had wrong samples flagged as real, even where its new packets contradicted the old.
Also as before, a gateway that was paused during a restart dropped 20 whole heaps whose numbers it had just seen, and no count said why.

Later, by an independent tester:
With the rule for overlaps, a quick restart whose packets overlap the old heap's gives no wrong sample, and repeated or shuffled packets cost no heap.
The case without an overlap still gives wrong samples, as listed. So does one in which only the old heap's last packet arrived and the new heap lost nothing: 512 wrong samples, before and after this change.
