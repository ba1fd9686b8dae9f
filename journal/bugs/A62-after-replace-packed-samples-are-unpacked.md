# A62: After `replace`, packed samples are unpacked wrongly, gateways cannot start, and dumps and `dm` have the wrong band

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of earlier leads, and one of the gateway, and one of file formats, and one of the burst search and calibration, at d8f0b98b.

## How it showed, and its cause

### A replacement unpacks VDIF wrongly, and nothing is refused (U1)

- **Breaks** P219. It takes plain use: a `replace` whose `unpack` leaves out `bit_order` and `coding`.
- `feed` succeeds, and 82% of the output's samples are wrong. The same program is refused if it was submitted. 3 of 3.
- **Cause:** `expected_of` in crates/stages/src/expected.rs passes over every guest's stages, and a replacement is a guest. Gateways call the same function.
- **Fix:** count replacements there. Keep what the headers said in the slice's note, so that `add` and `replace` can be refused too.
- **Test:** `test_audit_files.py::test_vdif_is_refused_if_a_replacement_would_unpack_it_wrongly`.

### Packed input and `retune replace` do not work together

- **Kind:** (a) and (b) stop the work, (c) is a wrong answer, and (d) keeps samples out of the stream. They break P139 ("sources notice nothing"), P136, P215 and P104.
- **It takes:** plain use. (c) also takes a station with other bits than the program's.
- **(a)** programs/digitisers.toml cannot replace itself, or be added: "the independent axis `byte` has two lengths, 5 and 40". `unpack` and the layouts need that name.
  `Builder::finish_for` (graph/src/builder/guest.rs) calls the axis of its hidden clock `byte` too. Give it a name that no program can spell. 4 of 4.
- **(b)** A run takes VDIF as `u8[antenna]`, as hardware.md says, and replaces its program by itself. Once the old one has left, **no gateway can start again in that run**:
  "the layout does not fit u8[antenna=4]". 4 of 4.
- **(c)** With `u8[antenna=1, byte=1]`, a gateway does start. It then stores 4-bit frames as real, although the program unpacks 2 bits. Before the replacement it refused them. 4 of 4.
- **(d)** A standby that starts after the replacement gets no link to the active gateway. What only it hears becomes zeros, and it salvages all that it hears. 4 of 4.
- **Cause of (b) to (d):** `retune_stages::expected_of` leaves out the stages of guests, and a replacement is a guest. So `unpackings` becomes empty. For (d), see also find 6.
  `feed` of a `.vdif` file is refused too after the replacement, and is taken without it. That was tried once.
- **Fix:** count the stages of the program that has replaced the host.
- **Tests:** `test_gateway_replace.py`.

### After `replace`, dumps keep the first program's frequency
P86. Plain use.
After `replace -D frequency=800e6`, the filterbank says 800 MHz, and a dump of the same samples says 1400.
Cause: `cli/src/commands/dump.rs`, `save`, uses `client.stated()`. So does `feed` for its checks. Fix: use the program that runs at those positions.
`test_a_dump_has_the_frequency_of_the_program_that_has_replaced_the_first`

### A search that is added or replaces another gives a wrong `dm`

- **Kind.** Wrong answer. It breaks P232 and P86, and guests.md: the run's `sample_rate` overrules a guest's default, and a shared default `frequency` is not the guest's own.
- **It takes** plain use: `submit frb.toml -D frequency=1400e6`, then `replace frb.toml` without that setting. Or `add frb.toml` to a host with `-D sample_rate=20e6`.
- **What happens.** A burst of DM 18.0 is printed with `dm` 1.43. In the second case, one of 5.41 is printed with 2.80. There is no note or warning.
  The DADA dump of such a candidate has the run's right `FREQ` and `BW`.
- **Repeats** 4 of 4 for each case.
- **Cause.** `Stated::of_guest` in `crates/formats/src/observation.rs` (the fix of A41) drops the guest's defaults for labels only. `highest` and `lowest` are still worked out from them.
  `CandidateFinder::describe` mixes those with the run's rate. The default `lag` is of the wrong band too. `check_bands` in `crates/stages/src/bands.rs` returns early unless a band is declared.
- **Untried fix.** Run `check_search` against the stated `frequency` and `sample_rate` too. Or load the guest with the run's values wherever they overrule its own.
- **Test.** `test_science_guest_dm.py::test_a_search_that_joins_a_run_gives_the_dm_of_the_runs_band`

## Tests

- [test_vdif_is_refused_if_a_replacement_would_unpack_it_wrongly](../../checks/finds/audit/test_audit_files.py)
- [test_a_dump_has_the_frequency_of_the_program_that_has_replaced_the_first](../../checks/finds/files/test_files_written.py)
- [test_the_program_for_meerkats_digitisers_can_replace_itself](../../checks/finds/gateway/test_gateway_replace.py)
- [test_frames_that_contradict_the_unpack_are_refused_after_a_replace](../../checks/finds/gateway/test_gateway_replace.py)
- [test_a_standby_that_starts_after_a_replace_supplies_its_samples](../../checks/finds/gateway/test_gateway_replace.py)
- [test_a_vdif_gateway_can_be_restarted_after_a_replace](../../checks/finds/gateway/test_gateway_replace.py)
- [test_a_search_that_joins_a_run_gives_the_dm_of_the_runs_band](../../checks/finds/science/test_science_guest_dm.py)
