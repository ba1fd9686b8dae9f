# B55: The trigger lists empty or partial files as the dump, or dumps another input

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of the burst search and calibration, at d8f0b98b.

## How it showed, and its cause

### A restarted trigger lists empty or partial files as the dump

- **Kind.** Lost data, reported as saved. It breaks P234, P88 and P168.
- **It takes** one ordinary fault: (a) a kill at the moment when a dump gets its name; or (b) a restart between a dump and its printing, with another `--slices`.
- **What happens.** (a) The kill leaves files of 0 bytes under the final names. The next trigger prints them as the candidate's `files`, confirms, and exits with 0.
  (b) After 8 slices, a trigger with 2 lists two of the old files. They hold 2 of the 8 antennas. The other six old files are there, but not listed.
- **Repeats** 4 of 4 for each test. The test of (a) widens the moment by delaying `rename`. With no delay, a plain SIGKILL as soon as a `.npy` name showed gave it in 9 of 30.
- **Cause.** `Dump::put_in_place` in `crates/cli/src/commands/dump.rs` calls `claim`, and `Lock::take` creates an empty file under the final name before the rename.
  `Dumper::start` skips any path that exists. By the code, the whole draft stays as a `.part` file in (a), which bursts.md says may be deleted.
- **Untried fix.** Name the draft with `linkat` or `RENAME_NOREPLACE`. Skip an old file only if its header and length fit. Put both ends of the slice in the name.
- **Tests.** `test_science_trigger_dumps.py`, both.

### A search of the second input dumps the first

- **Kind.** Lost data, reported as saved. It breaks P234.
- **It takes** plain use: a program with two inputs, such as two subarrays, whose search reads the second.
- **What happens.** The candidate's `files` hold the other subarray's samples, with no warning.
- **Repeats** 4 of 4.
- **Cause.** `Dumper::new` in `trigger.rs` and `Dump::of` in `dump.rs` always take `inputs[0]`.
- **Untried fix.** Dump the inputs that the scores depend on.
- **Test.** `test_science_lost_voltages.py::test_the_dump_of_a_search_on_the_second_input_holds_that_input`

## Tests

- [test_the_dump_of_a_search_on_the_second_input_holds_that_input](../../checks/finds/science/test_science_lost_voltages.py)
- [test_a_trigger_that_is_restarted_with_fewer_slices_lists_all_antennas](../../checks/finds/science/test_science_trigger_dumps.py)
- [test_a_trigger_that_is_killed_as_it_names_a_dump_leaves_no_empty_file_that_passes_for_it](../../checks/finds/science/test_science_trigger_dumps.py)
