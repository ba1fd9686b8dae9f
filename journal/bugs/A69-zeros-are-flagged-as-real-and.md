# A69: Zeros are flagged as real, and real samples as missing

## Status

Open. The fixes that are suggested below are untried.

The flags of GUPPI blocks are fixed, as suggested below.

A feed whose flags would go where another input's are is now refused.

## Who found it

An independent test of file formats, and one of the gateway, at d8f0b98b.

## How it showed, and its cause

### Zeros for a missing frame are flagged as real
P220. Plain use.
Two inputs of one shape have one `arrived`. The first feed writes its flags. The second has a missing frame, succeeds, and sends no flag.
Cause: `client/src/feed/flags.rs`, `FlagFeed::run`, skips all rows that the stream has. Fix: send those again to be compared, or refuse a damaged file if its own feed did not write them.
`test_a_missing_frame_is_not_flagged_as_real_because_another_inputs_feed_came_first`

### The wrong GUPPI blocks are flagged
P220, P134. Lost packets. The headers are made as the source of hpguppi_daq makes them.
If a block loses its last packets, that recorder writes a short `NPKT` and `NDROP 0`. retune flags the block as real.
Its `DROPBLK` describes the block two before, so retune also flags a sound block whose own `NDROP` is 0. The manual states that rule.
Cause: `formats/src/guppi/reader.rs`, `Scan::add_file`. Fix: compare `NPKT` with a block's packets, allowing for a first block that counts one too few. Heed `DROPBLK` only if there is no `NDROP`.
`test_a_block_that_lacks_its_last_packets_is_not_real`, `test_a_sound_block_is_real_though_it_carries_an_earlier_ones_dropblk`

### Flags that are read off the samples can be wrong both ways

- **Kind:** wrong flags. They break P80.
- **(a)** In plain use, a file of 1,000 samples is fed, and a gateway follows. Positions 1,000 to 1,023 become zeros, and their stretch is flagged as real. 4 of 4.
- **(b)** After a gateway is killed, samples that arrived and are all zeros are flagged as missing, although the standby heard them too. Only a comment in the code states this limit. 4 of 4.
- **Cause:** `read_off` (client/src/gateway/mend.rs) takes a stretch for real just if any byte of it is not zero.
- **Fix:** flag a stretch as missing if `Window::close` has padded it. Use what the successor heard itself.
- **Tests:** `test_a_stretch_that_a_file_has_begun_...` in `test_gateway_beside_feed.py`, and `test_real_samples_that_are_zeros_...` in `test_gateway_restarts.py`.

## Tests

- [test_a_stretch_that_a_file_has_begun_is_not_flagged_as_real_with_zeros_in_it](../../checks/finds/gateway/test_gateway_beside_feed.py)
- [test_real_samples_that_are_zeros_keep_their_flags_through_takeovers](../../checks/finds/gateway/test_gateway_restarts.py)
- [test_damaged_recordings.py](../../tests/formats/test_damaged_recordings.py), for what is fixed in files
