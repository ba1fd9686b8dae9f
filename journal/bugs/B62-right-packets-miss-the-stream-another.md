# B62: Right packets miss the stream: another slice's new id cuts the link to a standby, and reordered long heaps count as early

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of the gateway, at d8f0b98b.

## How it showed, and its cause

### A new id in another slice cuts the link between a gateway and its standby

- **Kind:** samples are kept out of the stream. It breaks P104. The fix of A58 allows just this change.
- **It takes:** plain use. An engine of another slice is replaced, the shared script gets the new `--antenna-ids`, and one of this slice's two gateways restarts.
- Both run, but never link. An antenna that only the standby hears is all zeros. The standby salvages all that it hears, which uses up `--salvage-limit`. 4 of 4.
- **Cause:** `Links::open` (client/src/gateway/link.rs) compares a checksum of `format!("{layout:?}")`. That has the ids of the whole input, and for VDIF the names of stages.
- **Fix:** compare only what places this slice's bytes.
- **Test:** `test_gateways_pool_although_another_slice_has_a_new_id` in `test_gateway_slices.py`.

### Reordered packets of heaps that outlast `--wait` miss the stream

- **Kind:** samples are kept out of the stream. It breaks P79, by which whole heaps that come together are kept. **It takes:** reordering, and heaps that last longer than `--wait`.
- Heaps of 0.32 s come whole, in one burst, each with its first packet last. A quarter of the samples become zeros, and are salvaged as `early`. In order, none are. 4 of 4.
- With heaps of 0.64 s and 40 ms of jitter, 9 runs of 9 lacked samples. In two of those, one antenna's clock was wrong by one heap, and wrong samples were flagged as real. That was not traced, and K47 or K61 may cover it.
- **Cause:** `Clock::vote` (gateway/src/clock.rs) takes a lane's last packet, with the end of that packet and not of its heap. So the array clock is set nearly a heap behind.
- **Fix:** vote and judge by the end of the heap.
- **Test:** `test_whole_heaps_that_outlast_the_wait_...` in `test_gateway_senders.py`.

## Tests

- [test_whole_heaps_that_outlast_the_wait_are_kept_although_their_packets_are_reordered](../../checks/finds/gateway/test_gateway_senders.py)
- [test_gateways_pool_although_another_slice_has_a_new_id](../../checks/finds/gateway/test_gateway_slices.py)
