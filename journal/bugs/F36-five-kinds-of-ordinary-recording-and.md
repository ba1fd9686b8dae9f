# F36: Five kinds of ordinary recording, and documented `cf32` descriptors, are refused. A sender of unknown items is not named

## Status

Open. The fixes that are suggested below are untried.

The VDIF and GUPPI recordings are fixed, as suggested below. A frame or block in which trailing zeros may have begun is flagged.

A dead antenna's next file is now known by its place in its observation.

## Who found it

An independent test of file formats, and one of the gateway, at d8f0b98b.

## How it showed, and its cause

### Ordinary recordings are refused
P219, P220, P157. Nothing is lost.

| the recording | cause | fix | test |
|---|---|---|---|
| The recorder stopped inside the first block or frame of its last file. The manual says that such a piece is left out. | `add_file`, in `guppi/reader.rs` and `vdif/index.rs` | Refuse only if no file has a whole one. | `test_a_last_piece_that_is_cut_short_is_left_out_though_it_is_alone_in_its_file` |
| The first VDIF file has only invalid frames. Named second, it is read. | `Index::like` looks at one file. | Look at all. | `test_vdif_files_are_joined_though_the_first_has_only_invalid_frames` |
| A dead antenna's slice of the next DADA file is "fed already". | `client/src/samples.rs`, `digest`, hashes only the slice's samples. | Hash the place in the observation too. | `test_the_next_file_of_a_dead_antenna_is_not_taken_for_the_last` |
| Zeros follow the last GUPPI block. | `Header::read` | Leave them out, with a note. | `test_zeros_after_the_last_guppi_block_are_left_out` |
| Zeros follow the last VDIF frame, or one frame is short. The program takes flags, and baseband reads both files. | `Index::add_file` | Seek the next header, and flag the gap. | `test_bytes_that_are_no_frame_do_not_cost_the_whole_file` |

### Smaller ones

| | kind and promise | what happens | cause, and fix | test | repeats |
|---|---|---|---|---|---|
| a | wrong answer; P105; one lost packet | Two packets meet inside a 16-bit number, and one is lost. `dump --salvage` has 245 where −11 was sent. | `SalvageMerge::fill` (client/src/gateway/merge.rs) merges single bytes. Merge only whole numbers. | `test_a_dump_has_no_number_...` | 4 of 4 |
| b | wrong answer; P207; plain use | A59's fix misses `(imagPart, realPart)` and `(ImX, ReX)`. They are stored as real, and swapped. `(quadrature, inphase)` and `(I0, I1, Q0, Q1)` are taken too. | `are_swapped` (formats/src/spead/descriptor.rs) splits names only at what is no letter. Split at capitals too. | `test_fields_in_camel_case_...` | 4 of 4 |
| c | P79; plain use | For `cf32`, the manual's `[samples, antennas, 2]` and pairs of fields are refused. Only `complex64` is taken. | `check_samples` (the same file) expects one scalar of kind `c`. Take two floats too. | `test_cf32_samples_...` | 4 of 4 |
| d | P106; one faulty sender | A digitiser that was sound changes to item `0x3301`. All its packets are salvaged, and it is never listed as unusable. | `note_refusal` (client/src/gateway/unusable.rs) ignores unknown items from any sender that ever had a lane. Do so only while it still sends samples. | `test_a_digitiser_that_changes_...` | 4 of 4 |

The first test is in `test_gateway_salvage.py`, and the others are in `test_gateway_senders.py`.

## Tests

- [test_a_digitiser_that_changes_to_an_unknown_item_is_named](../../checks/finds/gateway/test_gateway_senders.py)
- [test_cf32_samples_that_are_described_as_the_manual_says_are_taken](../../checks/finds/gateway/test_gateway_senders.py)
- [test_damaged_recordings.py](../../tests/formats/test_damaged_recordings.py), for what is fixed in files
