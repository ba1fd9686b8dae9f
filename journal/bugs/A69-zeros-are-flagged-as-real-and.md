# A69: Zeros are flagged as real, and real samples as missing

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of file formats, and one of the gateway, at d8f0b98b.

## How it showed, and its cause

### Flags that are read off the samples can be wrong both ways

- **Kind:** wrong flags. They break P80.
- **(a)** In plain use, a file of 1,000 samples is fed, and a gateway follows. Positions 1,000 to 1,023 become zeros, and their stretch is flagged as real. 4 of 4.
- **(b)** After a gateway is killed, samples that arrived and are all zeros are flagged as missing, although the standby heard them too. Only a comment in the code states this limit. 4 of 4.
- **Cause:** `read_off` (client/src/gateway/mend.rs) takes a stretch for real just if any byte of it is not zero.
- **Fix:** flag a stretch as missing if `Window::close` has padded it. Use what the successor heard itself.
- **Tests:** `test_a_stretch_that_a_file_has_begun_...` in `test_gateway_beside_feed.py`, and `test_real_samples_that_are_zeros_...` in `test_gateway_restarts.py`.

## Tests

- [test_a_missing_frame_is_not_flagged_as_real_because_another_inputs_feed_came_first](../../checks/finds/files/test_files_flags.py)
- [test_a_sound_block_is_real_though_it_carries_an_earlier_ones_dropblk](../../checks/finds/files/test_files_recorders.py)
- [test_a_block_that_lacks_its_last_packets_is_not_real](../../checks/finds/files/test_files_recorders.py)
- [test_a_stretch_that_a_file_has_begun_is_not_flagged_as_real_with_zeros_in_it](../../checks/finds/gateway/test_gateway_beside_feed.py)
- [test_real_samples_that_are_zeros_keep_their_flags_through_takeovers](../../checks/finds/gateway/test_gateway_restarts.py)
