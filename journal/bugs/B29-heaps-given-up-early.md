# B29: a gateway threw away heaps that came whole and in time

## Status

Fixed. Packets that carry their timestamp are stored however long their heap pauses. Those that do not are salvaged.

## How it showed

Found by an independent tester of the clients.
Eight digitisers sent in step, four packets to a heap, and the gateway got every packet.

- All stalled for 0.3 s between two packets of a heap. That heap of every antenna became flagged zeros.
- They spread each heap's packets over 0.24 s. Nothing was ever stored.
- `--origin` lay inside a heap. The rest of that heap became flagged zeros.

## Cause

A heap was given up `--wait` after its first packet, although no digitiser had passed it. And one that began before the origin was dropped whole.

## Fix

The gateway was [rebuilt](../gateway-that-does-not-guess.md).
The gateway no longer assembles heaps, so it has none to give up. Each packet goes straight into its frame, and a frame stays open while the digitisers stand still inside it.

## Tests

The tests whose names begin with `b29_` in `crates/gateway/tests/main/staged.rs` stage it against the state machine.
`test_a_heap_that_comes_whole_and_in_time_is_kept` in `tests/gateway/test_gateway_packets.py` runs real processes.

## Cost

A sender whose heaps take several packets must repeat its item pointers in each.

## Earlier attempts

The rest of this file describes the first gateway, as it was in bccd3e95. That code has gone, and so have many of its tests.

### What was left open

Open in part. A heap whose packets pause for `--wait` is kept only if each of them has the timestamp.

### The partial fix

`spead/heaps.rs` keeps a heap while its packets keep coming. In a pause it keeps it until its place is settled or overdue, by the timestamp, for up to 32 times `--wait`.
Heaps that are older than `--wait` are the first to give way when memory is short, so they crowd out no new one.

A sender that starts again may use the number of a heap that is still kept. So after a pause, a packet that does not repeat the timestamp begins the heap anew.
A heap whose timestamp has not come is not kept through a pause, since the first packet of another would contradict nothing.

`spead/window.rs` cuts off the stretches before the origin, and uses the rest.

### Its tests

`test_a_heap_that_comes_whole_and_in_time_is_kept` in `tests/gateway/test_gateway_packets.py` has the three cases, and each failed before.
The stall with a timestamp in the first packet only is marked as this bug.
`a_stall_of_all_digitisers_inside_a_heap_loses_nothing` and the five tests after it are in `crates/formats/tests/main/spead.rs`.

### Its cost

A heap that has lost a packet takes memory for about twice as long, within the same bound, and is counted as `incomplete` that much later.

### What was tried and failed

Keeping such a heap without timestamps gave wrong samples, in four forms: see [A29](A29-heap-of-two-lives.md). One more way was not tried: to hold the heap aside until its sender's next heap continues its timestamp.

### Attacks

By an independent tester, on real processes.
The script that first showed the bug passes, with its controls. Sixteen random runs with lost, repeated and shuffled packets, stalls of up to 3 s, paced heaps and origins inside a heap, with a standby or two slices in half of them, stored exactly the heaps that came whole.
The fix brought a narrow wrong answer: if a digitiser dies inside a heap, soon uses that number again, and the new heap's first packet is lost or swapped with its second, the old heap is completed with the new packets and flagged as real (8 runs of 8, and none before the fix).
The regression test failed once in seven runs on a crowded core, because a gateway that exits may not have told the controller of its last samples, which is older than the fix and loses nothing.
