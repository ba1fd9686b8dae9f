# B57: A repeated `read`, and `demo`, overwrite another file with no `--force`

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of file formats, and one of clients' records, at d8f0b98b.

## How it showed, and its cause

### A repeated `read` overwrites another recording, with no `--force`
P85, P162, P11. One kill, and a name that is used again.
A read of `beam{beam}.fil` is killed before its first token. Another output's beam 1 is then recorded as `beam1.fil`. The first command, repeated, overwrites its 1,000 confirmed spectra.
Cause: `client/src/recording/sink.rs`, `resume_point`, compares only headers while `synced.tokens` is 0, and `resume` then trims. `.dada` is the same.
Fix: record a digest of the first spectra before they are written, as for `.npy`, and refuse a file that begins otherwise.
`test_a_read_that_was_killed_before_its_first_token_overwrites_no_other_recording`

### `demo` overwrites the user's `pulse.png` (K79)

- **Kind:** lost data. **Breaks:** P11. **Takes:** plain use. The tutorial has the user make a file of that name.
- **Repeats:** 3 of 3.
- **Cause.** `Demo::run` in `cli/src/commands/demo.rs` claims the file only if `--picture` names it.
- **Fix.** Mark the demo's own picture, as `run` marks its outputs.
- **Test:** `test_record_files.py::test_k79_the_demo_keeps_a_picture_that_it_did_not_write`.

## Tests

- [test_a_read_that_was_killed_before_its_first_token_overwrites_no_other_recording](../../checks/finds/files/test_files_written.py)
- [test_k79_the_demo_keeps_a_picture_that_it_did_not_write](../../checks/finds/record/test_record_files.py)
