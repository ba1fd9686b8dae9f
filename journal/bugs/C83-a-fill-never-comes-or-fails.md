# C83: A fill never comes, or fails when half done

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of clients' records, and one of the gateway, at d8f0b98b.

## How it showed, and its cause

### A source that goes away in the last frame is never filled

- **Kind:** hang. **Breaks:** P71, P37. **Takes:** `fill_after`, and a source that stops within the frame in which another closes.
- **What happens.** Frames have 1,000 tokens. One slice closes at 5,900, and the other's source has gone at 5,100. With `fill_after = 1`, the reader still has 5,000 tokens and no end after 25 s. `status` also blames the consumer.
  A source that goes at 4,900 is filled.
- **A second case.** One slice has 9,000 tokens and the other 2,000. After `retune fill x`, for both, output stays at 2,000. `status` lists zeros from 2,000 on, and says "absent, and not yet filled".
- **Repeats:** 5 of 5 for each case.
- **Cause.** In `controller/ingest/absence.rs`, `Ingest::suspects` counts a source as trailing only if it has begun fewer frames. `live_frame` is 0 when no source is present.
- **Fix.** Compare tokens once the input's end is known. With no source present, fill up to the longest slice.
- **Tests:** `test_record_fill.py::test_a_source_that_goes_in_the_last_frame_is_filled` and `::test_a_fill_of_every_slice_lets_output_reach_the_longest`.

### The documented `fill` of a gateway's slice fails for slices of channels, after it has done half

- **Kind:** output waits. It breaks P53, P161 and P94. **It takes:** one dead gateway.
- `retune fill antennas arrived --slice channel=0..16` fills the samples. It then fails: "`arrived` already has a source for 0..2 channel=0..1". Output that needs the flags stands still. 4 of 4.
  Where those numbers happened to span the flags' whole axis, the command succeeded.
- **Cause:** `Fill::run` (cli/src/commands/fill.rs) uses the same numbers for both inputs, but a flag stands for 16 channels.
- **Fix:** map the slice with `FlagGrid::covering`, and check all inputs before acting on any.
- **Test:** `test_a_dead_gateways_slice_of_channels_can_be_filled` in `test_gateway_slices.py`.

## Tests

- [test_a_dead_gateways_slice_of_channels_can_be_filled](../../checks/finds/gateway/test_gateway_slices.py)
- [test_a_fill_of_every_slice_lets_output_reach_the_longest](../../checks/finds/record/test_record_fill.py)
- [test_a_source_that_goes_in_the_last_frame_is_filled](../../checks/finds/record/test_record_fill.py)
